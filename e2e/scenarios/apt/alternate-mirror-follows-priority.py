#!/usr/bin/env python3
"""P6: apt uses the mirrors that it would use without pkgswarm.

Trigger: the first line of a mirror list has priority 3. The mirror with priority 1 lacks the package, and the one with priority 2 has it.
The peer has no room for the package, and the origin is paused.
Expected: the mirror with priority 3 receives no request. The control's origin is not paused, and its list is sorted by priority.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        lagging_mirror = Mirror(site.mirror.directory, lambda handler: "/pool/" in handler.path and handler.send_content(404, b""), "127.0.0.4")
        fallback_mirror = Mirror(site.mirror.directory, host="127.0.0.5")
        entries = [f"{mirror.url}\tpriority:{priority}\n" for priority, mirror in enumerate((lagging_mirror, site.mirror, fallback_mirror), 1)]
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", "".join(entries if IS_CONTROL else reversed(entries)))
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::http::Timeout "5";\n')
            if name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.pause_process()
        request_counts = {}
        for name, machine in machines.items():
            fallback_mirror.requests.clear()
            machine.require_success("apt-get --yes --download-only install hello")
            request_counts[name] = len(fallback_mirror.requests)
        assert request_counts["stock apt"] == 0, request_counts
        return not any(request_counts.values()), f"requests to the mirror with priority 3: {request_counts}"


run_check(check_promise)
