#!/usr/bin/env python3
"""A4: an isolated peer delays apt by 0.8 s, and by less than 1 s for one command.

Trigger: the machine joins a network that drops the packets to every server. apt then downloads a package that the peer has stored.
Expected: that takes less than 1 s longer than before. The control's network drops nothing.
Each duration is a minimum of several runs, from apt's request to its method until the method's answer, so that host load adds little.
With --whole-command, one whole installation counts, which includes the hook.
"""
# variants: --whole-command

from lib import IS_CONTROL

import re
import sys
import time

from lib.client import run_check, start_site
from lib.cluster import run_command, wait_until

COMMAND = """cd /tmp && rm -f *.deb && bash -o pipefail -c '
    apt-get -o Debug::pkgAcquire::Worker=1 download hello 2>&1 |
    grep --line-buffered -oE ":(600|201)%20URI" | while read -r line; do echo "time=$EPOCHREALTIME"; done'"""
IS_WHOLE_COMMAND = "--whole-command" in sys.argv
MAX_ATTEMPT_COUNT = 1 if IS_WHOLE_COMMAND else 6
# A peer repeats its query for missed withdrawals only after 5 s.
ATTEMPT_INTERVAL_S = 5.5


def measure_download(machine):
    result = machine.run_script("apt-get clean && apt-get --yes --reinstall install hello" if IS_WHOLE_COMMAND else COMMAND)
    assert result.returncode == 0, result.output
    if IS_WHOLE_COMMAND:
        return result.duration_s
    start_time, *_, end_time = map(float, re.findall(r"time=([0-9.]+)", result.output))
    return end_time - start_time


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success(f"apt-get update --error-on=any && {COMMAND}")
        baseline_s = min(measure_download(machine) for _ in range(3))
        if not IS_CONTROL:
            gateway_port = peer.http_address.split(":")[1]
            run_command("nft", "add table inet test; add chain inet test input { type filter hook input priority 0; }; "
                        f"add rule inet test input tcp dport {gateway_port} accept; add rule inet test input tcp sport != {gateway_port} drop")
        run_command("sh", "-ec", "ip link add office type veth peer name router; ip link set router up; ip link set office up; "
                    "ip address add 192.0.2.100/24 dev office")
        for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
            run_command("ip", "route", "replace", "default", "via", f"192.0.2.{attempt_number}")
            wait_until(lambda: peer.log_path.read_text().count("or a route change") >= attempt_number, "route change detected", 60)
            if (delay_s := measure_download(machine) - baseline_s) < 1 or attempt_number == MAX_ATTEMPT_COUNT:
                break
            time.sleep(ATTEMPT_INTERVAL_S)
        return delay_s >= 1, f"delay {delay_s:.1f} s in attempt {attempt_number}"


run_check(check_promise)
