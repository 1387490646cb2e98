#!/usr/bin/env python3
"""While the origin restores some files, peers get those that its store has.

Trigger: the origin's store has lost ten retired packages, and its restore waits for a mirror that sends one at 4 kB/s.
A peer has sharing = "lan". One client asks it for the other lost packages, and a second client for 30 live ones that
only the origin has. With --sharing-off, the peer has sharing = "off".
Expected: the live packages arrive within 10 s. With --control nobody asks for the lost packages.
"""
# variants: --sharing-off
# needs-idle-host
from lib import IS_CONTROL
import collections
import hashlib
import sys
import time
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.httpclient import PipelinedClient

SLOW_PATH = "pool/slow_1_all.deb"
LOST_PACKAGES = [(f"lost{index}", "1", 5000) for index in range(9)]
LIVE_PACKAGES = [(f"live{index}", "1", 500_000) for index in range(30)]
LIMIT_S, TIMEOUT_S = 10, 25


def list_paths(packages):
    return [f"pool/{name}_{version}_all.deb" for name, version, _ in packages]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, peer = cluster.origin, cluster.start_peer("--sharing", "off" if "--sharing-off" in sys.argv else "lan")
        peer.wait_for_status("generation", cluster.publish_suite([("slow", "1", 1_000_000), *LOST_PACKAGES]))
        contents = {path: (cluster.archive_directory / path).read_bytes() for path in [SLOW_PATH, *list_paths(LOST_PACKAGES)]}
        peer.wait_for_status("generation", cluster.publish_suite(LIVE_PACKAGES, synchronizes_mirror=False))
        origin.stop_process()
        for path, content in contents.items():
            next(origin.state_directory.glob(f"**/{hashlib.sha256(content).hexdigest()}")).unlink()
            (cluster.mirror_directory / path).unlink()
        slow_content, transfers = contents[SLOW_PATH], []

        def send_slowly(handler):
            if handler.archive_path != SLOW_PATH:
                return False
            transfers.append(handler)
            handler.send_response(200)
            handler.send_header("Content-Length", str(len(slow_content)))
            handler.end_headers()
            for offset in range(0, len(slow_content), 4000):
                handler.wfile.write(slow_content[offset:offset + 4000])
                time.sleep(1)
            return True

        cluster.mirror.intercept = send_slowly
        origin.start_process()
        wait_until(lambda: transfers, "the origin asks the mirror", 20)
        if not IS_CONTROL:
            lost_client = PipelinedClient(peer.http_address, list_paths(LOST_PACKAGES))
        time.sleep(3)
        start_time, client = time.monotonic(), PipelinedClient(peer.http_address, list_paths(LIVE_PACKAGES), TIMEOUT_S)
        status_counts = collections.Counter()
        while status_counts.total() < len(LIVE_PACKAGES) and time.monotonic() - start_time < TIMEOUT_S:
            status_counts[client.read_response()[0]] += 1
        duration_s = time.monotonic() - start_time
        if not IS_CONTROL:
            lost_client.close()
        return status_counts[200] == len(LIVE_PACKAGES) and duration_s < LIMIT_S, (
            f"after {duration_s:.1f} s, the {len(LIVE_PACKAGES)} stored packages have the status counts {dict(status_counts)}")


run_check(check_promise)
