#!/usr/bin/env python3
"""An isolated peer delays apt by 0.8 s, and by less than 1 s for one command.

Trigger: the machine joins a network that drops the packets to every server. apt then downloads a package that the peer has stored.
Expected: that takes less than 1 s longer than before. The control's network drops nothing.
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


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success(f"apt-get update --error-on=any && {COMMAND}")
        baseline_s = statistics.median(machine.run_script(COMMAND).duration_s for _ in range(3))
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
        delay_s = result.duration_s - baseline_s
        has_stalled = monitor.has_stalled and result.returncode == 0
        return result.returncode == 0 and delay_s < 1, f"exit code {result.returncode}, delay {delay_s:.2f} s", has_stalled


run_check(lambda: repeat_after_stall(check_promise))
