#!/usr/bin/env python3
"""One failure to download Plain-Hashes does not turn plain packages off until the list changes.

Trigger: during one update, the peer and the origin are down, and the mirror answers 503 for the list. All of them recover, and
the archive does not change. Expected, on apt 2.6 and apt 3: after the next update, dpkg gets plain packages. The control has no failure.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import LIST_PATH, start_plain_site
from lib.site import RELEASES


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machines = [site.create_swarm_machine(release) for release in RELEASES]
        nodes = [site.cluster.origin, *(peer for _, peer in machines)]
        for node in nodes:
            node.stop_process()
        if not IS_CONTROL:
            site.mirror.intercept = lambda handler: LIST_PATH in handler.path and handler.send_content(503, b"")
        for machine, _ in machines:
            machine.require_success("rm /var/lib/apt/lists/*_* && apt-get update --error-on=any")
            assert [path.stat().st_size > 0 for path in machine.root.glob("var/lib/apt/lists/*Plain-Hashes")] == [IS_CONTROL]
        site.mirror.intercept = lambda handler: False
        for node in nodes:
            node.start_process()
        forms = {}
        for machine, _ in machines:
            machine.require_success("apt-get update --error-on=any && apt-get --yes upgrade")
            forms[machine.release] = site.describe_forms(machine)
        return all(actual == ["plain"] * 2 for actual in forms.values()), f"forms: expected plain, actual {forms}"


run_check(check_promise)
