#!/usr/bin/env python3
"""R7, R8: apt fails a withdrawn file.

Trigger: a peer without a tracker has stored a package, which is then withdrawn. The origin stops, and the machine joins
a network on which the mirror answers after 60 s, later than every timeout of the peer and the hook.
apt installs the package after the peer has logged the route change.
Expected: the installation fails.
In the control, the mirror answers at once.
"""
# expected-failure: exit code 0, installed version 1

from lib import IS_CONTROL

import time

from lib.client import find_error, run_check, start_site
from lib.cluster import run_command, wait_until

PATH = "pool/main/hello_1_amd64.deb"
RESPONSE_DELAY_S = 0 if IS_CONTROL else 60


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s", "--sharing=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        peer.fetch_file(PATH)
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", PATH)
        site.synchronize_mirror()
        site.cluster.origin.kill_process()
        site.mirror.intercept = lambda handler: time.sleep(RESPONSE_DELAY_S)
        run_command("sh", "-ec", "ip link add office type veth peer name router; ip link set router up; ip link set office up; "
                    "ip address add 192.0.2.2/24 dev office; ip route add default via 192.0.2.1")
        wait_until(lambda: "or a route change" in peer.log_path.read_text(), "route change detected", 60)
        result = machine.run_script("apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        return version is not None, f"exit code {result.returncode}, installed version {version}, {find_error(result.output)}"


run_check(check_promise)
