#!/usr/bin/env python3
"""P6: apt leaves no 404 for a new package in a cache that machines without pkgswarm share.

Trigger: apt's lists are ahead of its mirror, and the peer has no room for the new package.
With --list, the source is a mirror list.
Expected: apt downloads the package, and the mirror gets no request for it. After the mirror has synchronized, it supplies the
package, without another update. The control's mirror has the newest publish from the start.
"""
# variants: --list

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        def count_mirror_requests():
            site.mirror.requests.clear()
            for machine in machines:
                machine.require_success("cd /tmp && apt-get download hello=2 && rm hello_2_amd64.deb")
            return sum("APT" in request.user_agent and "pool/" in request.path for request in site.mirror.requests)

        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--max-store-size=1MB")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 2_000_000)], synchronizes_mirror=IS_CONTROL))
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            if "--list" in sys.argv:
                machine.write_file("etc/apt/mirrors.list", f"{site.mirror.url}\n")
                machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            # On a loaded host, the probe of the origin can exceed a fifth of the default timeout.
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
            machine.enable_peer(peer).require_success("apt-get update --error-on=any")
        request_counts = [count_mirror_requests()]
        site.synchronize_mirror()
        request_counts.append(count_mirror_requests())
        expected_counts = [len(machines) if IS_CONTROL else 0, len(machines)]
        return request_counts == expected_counts, (
            f"requests for the package before and after the synchronization: expected {expected_counts}, actual {request_counts}")


run_check(check_promise)
