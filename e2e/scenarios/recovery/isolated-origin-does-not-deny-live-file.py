#!/usr/bin/env python3
"""A live file gets 503, not 404, while a restored origin cannot know the newest generation.

Trigger: the origin of a swarm without mirrors is restored from a backup of the previous generation. A firewall rejects
its connections to the trackers. Its archive has the newest package, for which a client asks a peer with sharing = "lan".
Expected: no 404. The firewall opens after 5 s, and the package arrives. The control keeps the origin's disk.
"""
from lib import IS_CONTROL
import hashlib
import os
from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import split_address
from lib.process import run_command, start_thread

LIVE_PATH, ORIGIN_GROUP_ID, OUTAGE_S = "pool/hello_2_all.deb", 4242, 5


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        origin, peer = cluster.origin, cluster.start_peer("--sharing", "lan")
        cluster.publish_suite([("hello", "1", 5000)])
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        peer.wait_for_status("generation", cluster.publish_suite([("hello", "2", 5000)]))
        origin.stop_process()
        if not IS_CONTROL:
            origin.restore_backup(backup_directory)
        tracker_ports = ", ".join(str(split_address(tracker.address)[1]) for tracker in cluster.trackers)
        run_command("nft", "-f", "-", input=f"""table ip firewall {{
        chain output {{
            type filter hook output priority 0
            meta skgid {ORIGIN_GROUP_ID} tcp dport {{ {tracker_ports} }} reject with tcp reset
        }}
    }}
    """)
        # The group distinguishes the origin's sockets from those of the peer.
        os.setgid(ORIGIN_GROUP_ID)
        origin.start_process()
        os.setgid(0)

        content_hash = hashlib.sha256((cluster.archive_directory / LIVE_PATH).read_bytes()).hexdigest()
        path_status, hash_status = (origin.fetch_response(path)[0] for path in (LIVE_PATH, f".pkgswarm/objects/{content_hash[:2]}/{content_hash}"))
        peer_statuses = []
        request = start_thread(lambda: peer_statuses.append(peer.fetch_response(LIVE_PATH)[0]))
        request.join(OUTAGE_S)
        run_command("nft", "delete", "table", "ip", "firewall")
        request.join()
        return 404 not in (path_status, hash_status, peer_statuses[0]), (
            f"the peer answers {peer_statuses[0]} for a live package; the origin answers {path_status} by path and {hash_status} by hash")


run_check(check_promise)
