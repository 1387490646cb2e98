#!/usr/bin/env python3
"""P6: a trusted=yes source that has only just started to sign still updates after pkgswarm has deleted its lists.

Trigger: version 1 has no signature, and version 2 has one. "apt disable" deletes the lists of version 2, which are ahead of
the mirror. With --held, the mirror has version 2, and a hold at version 1 deletes them.
With --detached, both versions have a Release.gpg file instead, and no InRelease.
Expected, on apt 2.6 and apt 3: the next update succeeds with version 1. The control signs version 1 too.
"""
# variants: --held --detached
from lib import IS_CONTROL

import sys

from lib.archive import SignedArchive
from lib.check import run_check
from lib.site import RELEASES, start_site

IS_HELD, IS_DETACHED = "--held" in sys.argv, "--detached" in sys.argv


def check_promise():
    with start_site() as site:
        site.archive.write_suite([("hello", "1", 1000)], is_detached=IS_DETACHED)
        if not IS_CONTROL and not IS_DETACHED:
            (site.archive.directory / "dists/stable/InRelease").unlink()
        site.cluster.publish_archive()
        site.synchronize_mirror()
        peer = site.start_peer()
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb [trusted=yes] {site.mirror.url} stable main\n")
            machine.enable_peer(peer).require_success("apt-get update --error-on=any")
        if IS_HELD:
            upstream = SignedArchive(site.mirror.directory, site.archive.key)
            upstream.release_time = site.archive.release_time
            upstream.write_suite([("hello", "2", 1000)])
        else:
            peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False, is_detached=IS_DETACHED))
        for machine in machines:
            machine.update_until_candidate("hello", "2")
        if IS_HELD:
            peer.run_command("hold")
        results = []
        for machine in machines:
            result = machine.run_script(("" if IS_HELD else "pkgswarm apt disable && ") + "apt-get update")
            print(result.output)
            results.append((result.returncode, machine.get_candidate("hello")))
        return results == [(0, "1")] * 2, f"exit code and candidate: expected (0, '1'), actual {results}"


run_check(check_promise)
