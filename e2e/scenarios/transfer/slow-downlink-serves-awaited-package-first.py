#!/usr/bin/env python3
"""Other downloads do not starve an awaited file.

Trigger: a client pipelines 12 packages of 60 kB over a downlink of 40 kbit/s with a queue of 8 kB. Two mirrors and the
origin are healthy. One package needs 13 s of that link.
Expected: the first three arrive within 140 s. The failure is intermittent; 4d16dda needs 116 to 138 s.
With --control the client requests them directly from a mirror, over the same link.
"""
# intermittent-failure: the first 3 packages have status codes
# slow

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import limit_source_port_rate
from lib.process import run_command, start_thread

PATHS, CHECKED_COUNT = [f"pool/main/example{index}_1_amd64.deb" for index in range(12)], 3


def check_promise():
    mirrors = [Mirror() for _ in range(2)]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        contents = [cluster.write_file(path, generate_content(path, 60_000)) for path in PATHS]
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        for mirror in mirrors:
            mirror.directory = cluster.archive_directory
        limit_source_port_rate(cluster.origin.address, "40kbit")
        run_command(*"tc qdisc replace dev lo parent 1:1 bfifo limit 8000".split())
        run_command(*"ip link set lo gso_max_segs 1".split())
        for address in [mirror.url for mirror in mirrors] + [node.address for node in cluster.trackers]:
            port = address.rsplit(":", 1)[1]
            run_command(*f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1".split())
        start_time, status_codes = time.monotonic(), []
        client = PipelinedClient(mirrors[0].url.removeprefix("http://") if IS_CONTROL else peer.http_address, PATHS, 200)

        def read_responses():
            for content in contents[:CHECKED_COUNT]:
                status_code, body = client.read_response()
                status_codes.append("wrong content" if status_code == 200 and body != content else status_code)

        start_thread(read_responses).join(140)
        status = peer.get_status()
        return status_codes == [200] * CHECKED_COUNT, (
            f"after {time.monotonic() - start_time:.0f} s the first {CHECKED_COUNT} packages have status codes {status_codes}; "
            f"{status['bytes_from_mirrors'] + status['bytes_from_origin']} bytes arrived at the peer")


run_check(check_promise)
