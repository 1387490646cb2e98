#!/usr/bin/env python3
"""Without a peer source, a peer uses a mirror before the origin (P5).

Trigger: the mirror lacks a new package for 22 s, during which the origin is overloaded and sends 100 kbit/s. Then the mirror
has it, without a rate limit, and the origin sends 2 Mbit/s. The peer does not upload, so it uses the origin's HTTP interface,
as does any peer whose session is refused. In the control, the origin sends 2 Mbit/s from the start.
Expected: after the synchronization, the origin sends at most the bytes of 15 s. A stale mirror is retried after 10 s.

With --long-round-trip, the peer uploads, the mirror has the package from the start, and both servers are idle at a round trip of 2 s.
Expected: the mirror sends at least half of the package. The control has a round trip of 0.1 s.
"""
# variants: --long-round-trip
# slow

from lib import IS_CONTROL

import sys
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.delayline import DelayLine
from lib.httpclient import PipelinedClient
from lib.network import limit_source_port_rate
from lib.process import run_command, start_thread

HAS_LONG_ROUND_TRIP = "--long-round-trip" in sys.argv
PATH, SIZE = "pool/fix_2_all.deb", 2_000_000 if HAS_LONG_ROUND_TRIP else 10_000_000
STALE_TIME_S, ORIGIN_RATE, MAX_LATE_ORIGIN_BYTES, TIMEOUT_S = 22, "2mbit", 15 * 250_000, 120


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        peer = cluster.start_peer("--mdns=false", "--deltas=off", f"--sharing={'internet' if HAS_LONG_ROUND_TRIP else 'off'}")
        peer.wait_for_generation(cluster.publish_suite([("fix", "1", 5000)]))
        peer.wait_for_generation(cluster.publish_suite([("fix", "2", SIZE)], synchronizes_mirror=HAS_LONG_ROUND_TRIP))
        time.sleep(8)  # The index's session with the origin closes after 6 s.
        if HAS_LONG_ROUND_TRIP:
            DelayLine([cluster.origin.address, cluster.mirror.url], 0.1 if IS_CONTROL else 2)
        else:
            limit_source_port_rate(cluster.origin.address, ORIGIN_RATE if IS_CONTROL else "100kbit")
        responses = []
        client_thread = start_thread(lambda: responses.append(PipelinedClient(peer.http_address, [PATH]).read_response()))
        if not HAS_LONG_ROUND_TRIP:
            time.sleep(STALE_TIME_S)
            cluster.synchronize_mirror()
            run_command("tc", "class", "change", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", ORIGIN_RATE)
        synchronization_time, initial_status = time.monotonic(), peer.get_status()
        client_thread.join(TIMEOUT_S)
        if [status_code for status_code, _ in responses] != [200]:
            raise RuntimeError(f"{PATH} did not arrive within {TIMEOUT_S} s")
        status = peer.get_status()
        origin_bytes, mirror_bytes = (status[field] - initial_status[field] for field in ("bytes_from_origin", "bytes_from_mirrors"))
        max_origin_bytes = SIZE // 2 if HAS_LONG_ROUND_TRIP else MAX_LATE_ORIGIN_BYTES
        return origin_bytes <= max_origin_bytes, (
            f"origin bytes while the mirror had the package: expected at most {max_origin_bytes}, actual {origin_bytes}; "
            f"mirror bytes: {mirror_bytes}; duration: {time.monotonic() - synchronization_time:.0f} s")


run_check(check_promise)
