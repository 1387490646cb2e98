#!/usr/bin/env python3
"""Reported figures are true: bytes that an exporting mirror uploads do not count as saved mirror bytes.

Trigger: the roster's mirror serves the export of a peer, as in the setup guide. The only desktop prefetches an update.
Expected: the desktop's bytes_from_peers, which the status pages show as "Mirror bytes saved", is below 1 MB.
In the control, the exporting peer has sharing = "off".
"""
from lib import IS_CONTROL

import time

from lib.check import run_check, wait_until
from lib.cluster import create_cluster

PATH, MAX_PEER_BYTES = "pool/browser_2_all.deb", 1_000_000


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(tracker_count=1)
        generation = cluster.publish_suite([("browser", "2", 20_000_000)], synchronizes_mirror=False)
        exporter = cluster.start_exporter("--monthly-upload-limit", "0", *(["--sharing", "off"] if IS_CONTROL else []))
        exporter.wait_for_status("exported_generation", generation, 60)
        cluster.mirror.directory = exporter.export_directory
        status_path = cluster.directory / "status"
        status_path.write_text("Package: browser\nStatus: install ok installed\nVersion: 1\nArchitecture: all\n\n")
        time.sleep(3)
        desktop = cluster.start_peer("--prefetch", "installed", "--dpkg-status", status_path)
        wait_until(lambda: desktop.list_files().get(PATH, {}).get("complete"), "the desktop has the update", 120)
        peer_bytes = desktop.get_status()["bytes_from_peers"]
        return peer_bytes < MAX_PEER_BYTES, (f"the mirror's peer uploaded {exporter.get_status()['bytes_uploaded']} bytes; "
                                             f"the desktop's bytes_from_peers: expected below {MAX_PEER_BYTES}, actual {peer_bytes}")


run_check(check_promise)
