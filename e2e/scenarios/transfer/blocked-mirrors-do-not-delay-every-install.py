#!/usr/bin/env python3
"""apt uses its mirror after 0.8 s if the peer receives no data, and reached no mirror at its last attempt.

Trigger: the machine of a running peer joins a network whose firewall rejects HTTP without apt's proxy.
The trackers, which have other ports, stay reachable. A first download lets the peer fail at the mirror and the origin.
Expected: the second `apt-get install` takes less than 5 s.
In the control, the firewall rules precede the peer's start.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import start_site

MAX_DURATION_S = 5


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 100_000) for name in ("first", "second")])
        proxy = Mirror(site.mirror.directory, host="127.0.0.4")
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}";\n')
        machine.require_success("apt-get update --error-on=any")
        origin_port = site.cluster.origin.address.split(":")[1]
        run_command("nft", "add table inet test; add chain inet test output { type filter hook output priority 0; }; "
                    f"add rule inet test output tcp dport {{ {origin_port}, {site.mirror.server_port} }} reject with tcp reset")
        if IS_CONTROL:
            peer.restart_process()
        run_command("sh", "-ec", "ip link add office type veth peer name router; ip link set router up; ip link set office up; "
                    "ip address add 192.0.2.2/24 dev office; ip route add default via 192.0.2.1")
        time.sleep(3)
        results = [machine.run_script(f"apt-get --yes --download-only install {name}") for name in ("first", "second")]
        assert not any(result.returncode for result in results), [result.output for result in results]
        return results[1].duration_s <= MAX_DURATION_S, (
            f"the first download of 100 kB took {results[0].duration_s:.1f} s, and the second {results[1].duration_s:.1f} s")


run_check(check_promise)
