#!/usr/bin/env python3
"""Publish --keyring refuses a suite that apt rejects as expired.

Trigger: the suite's signature expired a day ago, and the origin's clock is two days behind.
With --voters, its Valid-Until has passed instead, and the voters' clocks are behind.
Expected: publish --keyring refuses the suite. In the control every clock is right.
"""
# variants: --voters
from lib import IS_CONTROL
import email.utils
import sys
import time
from lib.archive import SigningKey
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import create_cluster
from lib.process import format_output

DAY_S = 86_400


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        now, has_wrong_voters = int(time.time()), "--voters" in sys.argv
        key = SigningKey(cluster.directory)
        key.run_gpg("--faked-system-time", str(now - 9 * DAY_S), "--passphrase", "", "--quick-gen-key",
                    "earlier@example.invalid", "ed25519", "sign", "never")
        key.run_gpg("--output", key.keyring_path, "--export")
        cluster.write_archive([("hello", "1", 5000)], release_time=now - 5 * DAY_S)
        cluster.publish_suite()
        for server in cluster.trackers if has_wrong_voters else [cluster.origin]:
            set_clock_offset(server.process, 0 if IS_CONTROL else -2 * DAY_S)
        cluster.publish_suite()  # The origin reads the voters' clocks again.
        cluster.write_archive([("hello", "2", 5000)], release_time=now - 4 * DAY_S)
        if has_wrong_voters:
            path = cluster.archive_directory / "dists/stable/Release"
            path.write_text(f"Valid-Until: {email.utils.formatdate(now - DAY_S, usegmt=True)}\n{path.read_text()}")
        key.sign_suite(cluster.archive_directory, "--local-user", "earlier@example.invalid", "--faked-system-time",
                       str(now - 4 * DAY_S), "--default-sig-expire", "0" if has_wrong_voters else "3d")
        result = cluster.origin.try_command("publish", "--keyring", key.keyring_path, cluster.archive_directory)
        is_refused = result.returncode != 0 and ("has passed" if has_wrong_voters else "expired") in result.stderr
        return is_refused, f"publish of an expired suite: {format_output(result)}"


run_check(check_promise)
