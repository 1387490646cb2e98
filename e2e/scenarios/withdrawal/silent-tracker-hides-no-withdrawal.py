#!/usr/bin/env python3
"""apt refuses a withdrawn package if a source that has the withdrawal answers.

Trigger: the peer has stored a package. Its tracker is paused, and the package is withdrawn at the other two.
With --no-tracker, the peer reaches no tracker, and its next poll of the origin is not due.
Expected: `apt-get download` fails at once afterwards. In the control, the peer has a working tracker.
"""
# variants: --no-tracker

from lib import IS_CONTROL

import sys

from lib.apt import create_apt_machine
from lib.archive import SignedArchive, SigningKey
from lib.check import run_check
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports

LACKS_TRACKER = "--no-tracker" in sys.argv and not IS_CONTROL


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        key = SigningKey(cluster.directory)
        SignedArchive(cluster.archive_directory, key).write_suite([("hello", "1", 3000)])
        generation = cluster.publish_suite()
        peer = FirewalledPeer(cluster, "peer", "--poll-interval=10m", blocked_ports=list_ports(*cluster.trackers) if LACKS_TRACKER else [])
        peer.wait_for_generation(generation)
        machine = create_apt_machine(cluster, peer, cluster.mirror, key)
        machine.update_lists().check_returncode()
        peer.fetch_file("pool/main/hello_1_amd64.deb")
        if not IS_CONTROL and not LACKS_TRACKER:
            peer.wait_for_status("tracker_connected", True)
            tracker_address = peer.get_status()["tracker_address"]
            next(tracker for tracker in cluster.trackers if tracker.address == tracker_address).pause_process()
        cluster.origin.run_command("withdraw", "pool/main/hello_1_amd64.deb")
        result = machine.run_program("apt-get", "download", "hello", cwd=machine.directory)
        return result.returncode != 0 and "withdrawn" in result.stdout, f"apt-get download: expected a refusal, actual exit code {result.returncode}"


run_check(check_promise)
