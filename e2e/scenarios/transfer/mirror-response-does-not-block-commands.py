#!/usr/bin/env python3
"""SEC2, HW1, PUB11, REC7, P4, STO12: one untrusted mirror delays a command or a request only by the documented timeout of at most 10 s.

Trigger: one of two mirrors answers each request with "101 Switching Protocols", "Connection: Upgrade" and "Upgrade: websocket",
and keeps the connection open. The origin, the trackers and the other mirror work.
Expected: `withdraw` ends within 45 s. The variants instead run `roster remove-mirror` of that mirror, the first publish of a restarted origin,
a publish after a rolling restart of the trackers, `rotate-key --stolen`, or a request for Release at a peer whose head is not recent.
With --trickle, the mirror sends status 200 and 3 kB of zeros per second instead, and the command is `withdraw`.
The control's mirror sends nothing, and keeps the connection open.
"""
# variants: --remove-mirror --publish --trackers --rotate-key --release --trickle
from lib import IS_CONTROL

import subprocess
import sys
import threading
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import format_output

TIMEOUT_S = 45


def send_faulty_response(handler):
    if IS_CONTROL:
        pass
    elif "--trickle" in sys.argv:
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        while True:
            handler.wfile.write(bytes(3000))
            time.sleep(1)
    else:
        handler.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
    threading.Event().wait()


def check_command(node, *arguments):
    try:
        result = node.try_command(*arguments, timeout_s=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return False, f"{arguments[0]} has not ended after {TIMEOUT_S} s"
    return result.returncode == 0, f"{arguments[0]}: {format_output(result, 200)}"


def check_promise():
    mirror = Mirror()
    with start_cluster(mirror_urls=[mirror.url], has_mirror=True) as cluster:
        mirror.directory = cluster.mirror_directory
        generation = cluster.publish_suite([("hello", "1", 5000), ("malware", "1", 5000)])
        peer = cluster.start_peer("--mirror-check-interval", "1s")
        peer.wait_for_generation(generation)
        time.sleep(1)
        mirror.intercept = send_faulty_response
        if "--release" in sys.argv:
            status, _ = peer.request_path("dists/stable/Release", TIMEOUT_S)
            return status == 200, f"status of Release within {TIMEOUT_S} s: expected 200, actual {status}"
        if "--remove-mirror" in sys.argv:
            return check_command(cluster.origin, "roster", "remove-mirror", mirror.url)
        if "--rotate-key" in sys.argv:
            cluster.origin.stop_process()
            return check_command(cluster.origin, "rotate-key", "--stolen", "--root-key", cluster.root_key_path)
        if "--publish" in sys.argv:
            cluster.origin.restart_process()
        elif "--trackers" in sys.argv:
            for tracker in cluster.trackers:
                tracker.restart_process()
                if not try_wait_until(lambda: tracker.get_status()["voting"], TIMEOUT_S):
                    return False, f"{tracker.name} does not vote {TIMEOUT_S} s after its restart"
        else:
            return check_command(cluster.origin, "withdraw", "pool/malware_1_all.deb")
        cluster.write_archive([("hello", "2", 5000)])
        return check_command(cluster.origin, "publish", cluster.archive_directory)


run_check(check_promise)
