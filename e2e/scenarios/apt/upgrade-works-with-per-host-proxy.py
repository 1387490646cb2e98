#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt, and apt's proxy settings apply.

Trigger: apt has a proxy, and `Acquire::http::Proxy::MIRROR_HOST "DIRECT"` for its local mirror. It reaches the origin only
through the proxy. The mirror lacks the newest publish, and the peer has no room for the package.
With --mirror-proxy, only the mirror's host has a proxy, which refuses other hosts.
With --auto-detect, a Proxy-Auto-Detect program selects DIRECT for the mirror and the proxy for other hosts.
Expected: the request to the origin uses the proxy setting of the origin's host, and the upgrade succeeds.
The control omits the setting for the mirror's host.
"""
# variants: --mirror-proxy --auto-detect

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.httpclient import fetch_url
from lib.mirror import Mirror
from lib.network import split_address
from lib.process import run_command
from lib.site import RELEASES, start_site

HAS_MIRROR_PROXY = "--mirror-proxy" in sys.argv


def forward_request(handler):
    if HAS_MIRROR_PROXY and not handler.path.startswith("http://127.0.0.2:"):
        return handler.send_content(403, b"")
    return handler.send_content(*fetch_url(handler.path))


def block_port(user_ids, port):
    run_command(*"ip rule add priority 100 lookup local".split())
    run_command(*"ip rule delete priority 0".split())
    for user_id in user_ids:
        run_command(*f"ip rule add priority 10 uidrange {user_id}-{user_id} dport {port} prohibit".split())


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        proxy = Mirror(intercept=forward_request, host="127.0.0.4")
        default_proxy, mirror_proxy = ("DIRECT", proxy.url) if HAS_MIRROR_PROXY else (proxy.url, "DIRECT")
        settings = f'Acquire::http::Proxy "{default_proxy}";\n'
        if not IS_CONTROL:
            settings += f'Acquire::http::Proxy::127.0.0.2 "{mirror_proxy}";\n'
        if "--auto-detect" in sys.argv:
            settings = 'Acquire::http::Proxy-Auto-Detect "/etc/apt/detect";\n'
        detection_script = (f"#!/bin/sh\ncase $1 in http://127.0.0.2:*) echo {default_proxy if IS_CONTROL else mirror_proxy} ;;\n"
                            f"*) echo {default_proxy} ;; esac\n")
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/apt.conf.d/20proxy", settings)
            machine.write_file("etc/apt/detect", detection_script, 0o755)
            if name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        if not HAS_MIRROR_PROXY:
            block_port({int(machine.require_success("id -u _apt")) for machine in machines.values()},
                       split_address(site.cluster.origin.address)[1])
        site.publish_suite([("hello", "2", 2_000_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=False))
        results = {name: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
