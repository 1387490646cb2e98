#!/usr/bin/env python3
"""apt refuses a withdrawn file as soon as a source reports it, and does not wait for a silent one.

Trigger: a peer without a tracker has stored a package, which is then withdrawn. The origin stops, and the machine joins
a network on which the mirror is silent. Until it answers, this machine cannot tell that anything is withdrawn.
Expected: another package installs meanwhile. The first installation after the mirror answers again is refused.
In the control, the mirror is never silent.
"""

from lib import IS_CONTROL

import threading

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site

PATH = "pool/main/hello_1_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000), ("other", "1", 1000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s", "--sharing=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        peer.run_command("get", PATH, "pool/main/other_1_amd64.deb")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", PATH)
        site.synchronize_mirror()
        site.cluster.origin.kill_process()
        is_answering = threading.Event()
        site.mirror.intercept = lambda handler: not (IS_CONTROL or is_answering.wait())
        run_command("sh", "-ec", "ip link add office type veth peer name router; ip link set router up; ip link set office up; "
                    "ip address add 192.0.2.2/24 dev office; ip route add default via 192.0.2.1")
        wait_until(lambda: "or a route change" in peer.log_path.read_text(), "route change detected", 60)
        other_exit_code = machine.run_script("apt-get --yes install other").returncode
        is_answering.set()
        result = machine.run_script("apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        return other_exit_code == 0 and version is None and "withdrawn" in result.output, (
            f"other package: exit code {other_exit_code}; withdrawn package: version {version}, {find_error(result.output)}")


run_check(check_promise)
