#!/usr/bin/env python3
"""P7 (with 4 or more holders, a client waits at most the larger of 6 s and 1.35 times its mirror's time plus 3 s).

Trigger: five holders upload 30 kB/s each. A peer prefetches 20 packages of 400 kB from them. Its client then requests
one package after the other, beside an idle mirror.
Expected: all arrive within 6 s. In the control, the client pipelines its requests, as apt does.
"""
# needs-idle-host
from lib import IS_CONTROL

import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.stalls import StallMonitor, repeat_after_stall

NAMES, PACKAGE_SIZE, TIME_LIMIT_S = [f"package{index}" for index in range(20)], 400_000, 6


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        generation = cluster.publish_suite([(name, "2", PACKAGE_SIZE) for name in NAMES])
        for holder in [cluster.start_peer("--max-upload-rate", "30kB/s") for _ in range(5)]:
            holder.wait_for_generation(generation)
            holder.run_command("import", cluster.archive_directory)
        time.sleep(3)  # The holders announce their files.
        status_path = cluster.directory / "status"
        status_path.write_text("".join(
            f"Package: {name}\nVersion: 1\nArchitecture: all\nStatus: install ok installed\n\n" for name in NAMES))
        peer = cluster.start_peer("--prefetch", "installed", "--dpkg-status", status_path)
        wait_until(lambda: peer.get_status()["bytes_from_peers"] > PACKAGE_SIZE, "the prefetch runs")
        with StallMonitor() as monitor:
            paths, start_time = [f"pool/{name}_2_all.deb" for name in NAMES], time.monotonic()
            client = PipelinedClient(peer.http_address, paths if IS_CONTROL else [])
            for path in paths:
                client.send_requests([] if IS_CONTROL else [path])
                assert client.read_response() == (200, (cluster.archive_directory / path).read_bytes()), path
            duration_s = time.monotonic() - start_time
        return duration_s <= TIME_LIMIT_S, f"wait: expected at most {TIME_LIMIT_S} s, actual {duration_s:.1f} s", monitor.has_stalled


run_check(lambda: repeat_after_stall(check_promise))
