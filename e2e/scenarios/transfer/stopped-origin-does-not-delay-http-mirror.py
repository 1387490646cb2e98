#!/usr/bin/env python3
"""P7: a stopped origin does not make apt wait for the end of the peer's download.

Trigger: apt's source is a current http mirror outside the roster. The roster's mirror is one publish behind,
and the origin stops after `apt update`.
Expected: apt's mirror gets the request before the peer's timeout of 20 s. The control's origin keeps running.
With --list, that mirror follows the lagging one in a mirror list.
"""
# variants: --list

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

MAX_DURATION_S = 19


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        generation = site.publish_suite([("hello", "2", 20_000)], synchronizes_mirror=False)
        source = Mirror(site.archive.directory, host="127.0.0.4")
        peer = site.start_peer("--prefetch=off")
        peer.wait_for_generation(generation)
        machine = site.create_machine("trixie")
        source_uri = "mirror+file:/etc/apt/mirrors.list" if "--list" in sys.argv else source.url
        machine.write_file("etc/apt/mirrors.list", f"{site.mirror.url}\tpriority:1\n{source.url}\tpriority:2\n")
        machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
        if "--list" in sys.argv:  # On a starved host, the default timeout would end the wait for the peer early.
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
        machine.enable_peer(peer, source.url).require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        result = machine.run_script("apt-get --yes --download-only install hello=2")
        return result.returncode == 0 and result.duration_s <= MAX_DURATION_S, (
            f"apt exited {result.returncode} after {result.duration_s:.1f} s")


run_check(check_promise)
