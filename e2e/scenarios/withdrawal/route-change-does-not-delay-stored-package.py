#!/usr/bin/env python3
"""An isolated peer delays apt by 0.8 s, and by less than 1 s for one command.

Trigger: the machine joins a network that drops the packets to every server. apt then downloads a package that the peer has stored.
Expected: in the median of three machines, that takes less than 1 s longer than before. The control's network drops nothing.
With --whole-command, apt installs the package, which includes the hook.
"""
# variants: --whole-command
# needs-idle-host

from lib import IS_CONTROL

import statistics
import sys

from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site
from lib.stalls import StallMonitor, repeat_after_stall

IS_INSTALLATION = "--whole-command" in sys.argv
COMMAND = ("apt-get clean && apt-get --yes --reinstall install hello" if IS_INSTALLATION else
           "cd /tmp && rm -f *.deb && apt-get download hello")


def measure_delay():
    """Returns the exit code, the delay, and whether the host has stalled."""
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success(f"apt-get update --error-on=any && {COMMAND}")
        baseline_s = min(machine.run_script(COMMAND).duration_s for _ in range(3))
        if not IS_CONTROL:
            gateway_port = peer.http_address.split(":")[1]
            run_command("nft", "add table inet test; add chain inet test input { type filter hook input priority 0; }; "
                        f"add rule inet test input tcp dport {gateway_port} accept; add rule inet test input tcp sport != {gateway_port} drop")
        run_command("sh", "-ec", "ip link add office type veth peer name router; ip link set router up; ip link set office up; "
                    "ip address add 192.0.2.2/24 dev office; ip route add default via 192.0.2.1")
        wait_until(lambda: "or a route change" in peer.log_path.read_text(), "route change detected", 60)
        with StallMonitor() as monitor:
            result = machine.run_script(COMMAND)
        run_command("nft", "add table inet test; delete table inet test")
        run_command("ip", "link", "delete", "office")
        return result.returncode, result.duration_s - baseline_s, monitor.has_stalled


def check_promise():
    exit_codes, delays_s, stalls = zip(*(measure_delay() for _ in range(3)))
    return (not any(exit_codes) and statistics.median(delays_s) < 1, f"exit codes {exit_codes}, delays {[round(delay, 2) for delay in delays_s]} s",
            any(stalls) and not any(exit_codes))


run_check(lambda: repeat_after_stall(check_promise))
