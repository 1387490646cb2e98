#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: the source is a list of two https mirrors that lack the newest publish. The first one refuses connections.
The origin uses http. The peer is healthy and has `--sharing=off`. With --lan it has `--sharing=lan`, which forbids a session with the origin.
Expected: the upgrade succeeds through the second mirror. The control's list has only that mirror.
"""
# variants: --lan

from lib import IS_CONTROL

import sys
from concurrent.futures import ThreadPoolExecutor

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        peer = site.start_peer("--sharing=lan" if "--lan" in sys.argv else "--sharing=off")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{mirror.url}\n")
            machine.use_tls_source(mirror, "mirror+file:/etc/apt/mirrors.list")
            if name in RELEASES:
                machine.enable_peer(peer, mirror.url)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
            if not IS_CONTROL:
                machine.write_file("etc/apt/mirrors.list", f"https://127.0.0.9:8443\tpriority:1\n{mirror.url}\tpriority:2\n")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        # The default `--prefetch installed` of the package stores these files.
        peer.run_command("get", "dists/stable/InRelease", "dists/stable/main/binary-amd64/Packages")
        results = dict(zip(machines, ThreadPoolExecutor().map(
            lambda machine: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade"), machines.values())))
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
