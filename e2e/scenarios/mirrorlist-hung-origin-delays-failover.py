#!/usr/bin/env python3
"""A3, G3: apt uses its mirrors without delay if the peer has no room for a package.

Trigger: the source is a list of two mirrors, and only the second one has the three packages. The origin is paused.
`Acquire::http::Timeout` is 3 s instead of 30 s, unless --default-timeout is given.
With --container, apt cannot read the peer's state directory.
Expected: the download takes at most 5 s longer than with stock apt. The control's origin is not paused.
"""
# variants: --container
# needs-idle-host

from lib import IS_CONTROL

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from lib.apt import Mirror
from lib.client import RELEASES, run_check, start_site

NAMES, MAX_DELAY_S = ("first", "second", "third"), 5


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 2_000_000) for name in NAMES])
        lagging_mirror = Mirror(site.mirror.directory, lambda handler: "/pool/" in handler.path and handler.send_content(404, b""), "127.0.0.4")
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{lagging_mirror.url}\tpriority:1\n{site.mirror.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if "--default-timeout" not in sys.argv:
                machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::http::Timeout "3";\n')
            if name in RELEASES and "--container" in sys.argv:
                machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
            elif name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.process.send_signal(signal.SIGSTOP)
        results = dict(zip(machines, ThreadPoolExecutor().map(
            lambda machine: machine.run_script("apt-get --yes --download-only install " + " ".join(NAMES), 400), machines.values())))
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        max_duration_s = results["stock apt"].duration_s + MAX_DELAY_S
        return any(result.returncode or result.duration_s > max_duration_s for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode} after {result.duration_s:.1f} s" for name, result in results.items())


run_check(check_promise)
