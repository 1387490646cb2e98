#!/usr/bin/env python3
"""P6: apt's proxy applies, and other repositories get the same requests as without pkgswarm.

Trigger: the lists are ahead, the origin stops, and the owner runs "apt-get -o Acquire::http::Proxy=URL update".
Expected, on apt 2.6 and apt 3: another repository gets no request that bypasses the proxy. The control has the proxy in apt.conf.d.
"""
from lib import IS_CONTROL

import urllib.parse

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer()
        other = SignedArchive(site.cluster.directory / "other", site.archive.key)
        other.write_suite([("tool", "1", 1000)], suite="other")
        other_mirror = Mirror(other.directory, host="127.0.0.9")

        def answer_as_proxy(handler):
            mirror = {"127.0.0.9": other_mirror, "127.0.0.2": site.mirror}.get(urllib.parse.urlsplit(handler.path).hostname)
            return handler.send_file(path=mirror.directory / handler.archive_path) if mirror else handler.send_content(502, b"unreachable")

        proxy = Mirror(intercept=answer_as_proxy, host="127.0.0.8")
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/sources.list.d/other.list", f"deb {other_mirror.url} other main\n")
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)], synchronizes_mirror=False))
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        site.cluster.origin.kill_process()
        direct_requests = {}
        for release, machine in machines.items():
            if IS_CONTROL:
                machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}";\n')
            other_mirror.requests.clear()
            print(machine.require_success(f"apt-get -o Acquire::http::Proxy={proxy.url} update"))
            direct_requests[release] = [request.path for request in other_mirror.requests]
        return not any(direct_requests.values()), f"requests that bypass the proxy: expected none, actual {direct_requests}"


run_check(check_promise)
