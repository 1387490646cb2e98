#!/usr/bin/env python3
"""P6: an update that succeeds with stock apt also succeeds with pkgswarm.

Trigger: the suite has three indexes of equal size, and the file system of apt's lists has room for 1.8 times their total.
The mirror lags by one generation. The peer's state directory is on another file system.
With --stopped-origin, the origin stops once the peer has the indexes.
Expected: `apt-get update` succeeds.
--control leaves out `pkgswarm apt enable`.
"""
# variants: --stopped-origin

from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.site import RELEASES, start_site

LANGUAGES = ("en", "de", "fr")


def generate_indexes(version):
    return {f"main/i18n/Translation-{language}": "".join(
        f"Package: package{index}\nDescription-md5: {generate_content((version, index), 16).hex()}\n"
        f"Description-{language}: test\n{' A line of the description.' * 20}\n\n" for index in range(5000)).encode()
        for language in LANGUAGES}


def check_promise():
    with start_site() as site:
        indexes = generate_indexes("2")
        site.publish_suite([("hello", "1", 1000)], indexes=generate_indexes("1"))
        site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False, indexes=indexes)
        peer, results = site.start_peer(), []

        def create_machine(release):
            machine = site.create_machine(release)
            machine.write_file("etc/apt/apt.conf.d/50languages", f'Acquire::Languages "{",".join(LANGUAGES)}";\n')
            # On a loaded host, the probe of the origin can exceed a fifth of the default timeout.
            machine.write_file("etc/apt/apt.conf.d/50timeout", 'Acquire::pkgswarm::Timeout "20";\n')
            return machine

        if "--stopped-origin" in sys.argv:
            create_machine("trixie").enable_peer(peer).require_success("apt-get update --error-on=any")
            site.cluster.origin.kill_process()
        for release in RELEASES:
            machine = create_machine(release)
            site.mount_file_system(machine.root / "var/lib/apt/lists", "-t", "tmpfs", "-o",
                                   f"size={int(1.8 * sum(map(len, indexes.values())))},mode=755", "tmpfs")
            if not IS_CONTROL:
                machine.enable_peer(peer)
            update = machine.run_script("apt-get update --error-on=any")
            results.append((release, update.returncode, "No space left" in update.output))
        return not any(exit_code for _, exit_code, _ in results), " | ".join(
            f"{release}: exit code {exit_code}, ENOSPC: {is_full}" for release, exit_code, is_full in results)


run_check(check_promise)
