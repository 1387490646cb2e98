#!/usr/bin/env python3
"""P3: a plain package that apt has received is delivered again after a crash, without any download.

Trigger: apt stops before dpkg. The peer is killed and restarts with its default planner, and every server is down.
Expected: the next upgrade installs plain packages. The control neither kills the peer nor stops the servers.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("trixie")
        forms, result = site.run_until_dpkg(machine, "apt-get -y upgrade")
        assert forms == ["plain"] * 2, result.output
        if not IS_CONTROL:
            for node in [peer, *site.cluster.servers]:
                node.kill_process()
            site.mirror.intercept = lambda handler: handler.send_content(503, b"")
            peer.arguments = tuple("auto" if argument == "always" else argument for argument in peer.arguments)
            peer.start_process()
        site.mirror.requests.clear()
        result = machine.run_script("apt-get -y upgrade")
        forms = site.describe_forms(machine)
        paths = [request.path for request in site.mirror.requests if request.path.startswith(("pool/", ".pkgswarm/deltas/"))]
        return forms == ["plain"] * 2 and not paths and not result.returncode, (
            f"expected two plain packages and no request, actual {forms}, {paths} and exit code {result.returncode}")


run_check(check_promise)
