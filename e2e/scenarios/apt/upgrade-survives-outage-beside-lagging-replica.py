#!/usr/bin/env python3
"""P6: the denial of one lagging replica does not fail a file that the other content servers have.

Trigger: the mirror and one of two replicas miss a publish. That replica returns, and the origin and the other one stop for 40 s.
Expected: an upgrade that starts during the outage succeeds. The control has no outage.
"""
# slow
from lib import IS_CONTROL

import threading

from lib.apt import find_error
from lib.check import run_check
from lib.replica import wait_for_copies
from lib.site import start_site

OUTAGE_S = 40


def check_promise():
    with start_site(replica_count=2) as site:
        complete_replica, lagging_replica = site.cluster.replicas
        site.publish_suite([("hello", "1", 20_000)])
        wait_for_copies(site.cluster, 3)
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        lagging_replica.stop_process()
        peer.wait_for_generation(site.publish_suite([("hello", "2", 2_000_000)], synchronizes_mirror=False))
        machine.require_success("apt-get update --error-on=any")
        for server in () if IS_CONTROL else (site.cluster.origin, complete_replica):
            server.kill_process()
            threading.Timer(OUTAGE_S, server.spawn_process).start()
        lagging_replica.start_process()
        result = machine.run_script("apt-get --yes upgrade")
        version = machine.get_installed_version("hello")
        return version == "2", f"hello after {result.duration_s:.0f} s: expected 2, actual {version}; {find_error(result.output)}"


run_check(check_promise)
