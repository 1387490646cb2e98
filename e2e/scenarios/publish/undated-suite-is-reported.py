#!/usr/bin/env python3
"""Publish --keyring does not silently acknowledge a suite that apt ignores as older than the published one.

Trigger: a signed suite without a Date follows one with a Date, which apt has already fetched. Every clock is right.
Expected: apt sees the new version, or publish names the Date in a refusal. In the control the suite has a Date.
"""
from lib import IS_CONTROL
import re
from lib.apt import AptRoot
from lib.archive import SigningKey
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        key, peer = SigningKey(cluster.directory), cluster.start_peer()
        apt_root = AptRoot(cluster.directory / "apt", f"deb [signed-by={key.keyring_path}] http://{peer.http_address} stable main\n")
        suite_directory = cluster.archive_directory / "dists/stable"
        for version in "12":
            cluster.write_archive([("hello", version, 5000)])
            if version == "2" and not IS_CONTROL:
                release_path = suite_directory / "Release"
                release_path.write_text(re.sub(r"(?m)^Date:.*\n", "", release_path.read_text()))
            key.sign_suite(cluster.archive_directory)
            result = cluster.origin.try_command("publish", "--keyring", key.keyring_path, cluster.archive_directory)
            assert result.returncode == 0 or version == "2", format_output(result)
            peer.wait_for_status("generation", cluster.origin.get_status()["generation"])
            update = apt_root.update_lists()
            assert update.returncode == 0, update.stdout
        candidate = apt_root.get_candidate("hello")
        is_refused = result.returncode != 0 and "Date" in result.stderr and not IS_CONTROL
        return candidate == "2" or is_refused, f"apt's candidate is {candidate} after the publish of 2: {format_output(result)}"


run_check(check_promise)
