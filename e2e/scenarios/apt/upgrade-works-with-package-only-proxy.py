#!/usr/bin/env python3
"""P6: with a stopped peer, an upgrade succeeds if it does with stock apt.

Trigger: apt uses a package proxy that answers 403 for paths outside dists/ and pool/, as apt-cacher-ng does for unknown
file types. The mirror lacks the newest publish, and the peer stops between "apt update" and the upgrade.
With --host-filter, the proxy instead allows only the mirror's host, as a Squid access list does.
Expected: the upgrade succeeds. The control's proxy forwards every request.
"""

# variants: --host-filter

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.httpclient import fetch_url
from lib.mirror import Mirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        def forward_request(handler):
            if "--host-filter" in sys.argv:
                is_allowed = handler.path.startswith(site.mirror.url)
            else:
                is_allowed = handler.archive_path.startswith(("dists/", "pool/"))
            return handler.send_content(*fetch_url(handler.path)) if is_allowed or IS_CONTROL else handler.send_content(403, b"")

        proxy = Mirror(intercept=forward_request, host="127.0.0.4")
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer()
        machines = [site.create_machine("trixie"), site.create_machine("trixie").enable_peer(peer)]
        for machine in machines:
            machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}";\n')
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        machines[0].require_success("apt-get --yes upgrade")
        result = machines[1].run_script("apt-get --yes upgrade")
        return result.returncode == 0, f"stock apt exited 0; with pkgswarm apt exited {result.returncode}: {find_error(result.output)}"


run_check(check_promise)
