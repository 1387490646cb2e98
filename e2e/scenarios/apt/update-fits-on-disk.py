#!/usr/bin/env python3
"""P6: an update that succeeds with stock apt also succeeds with pkgswarm.

Trigger: the file system of apt's lists has room for 1.6 times their size. Stock apt needs 1.1 times.
The peer's state directory is on another file system.
With --lagging-mirror, only the origin has the index.
Expected: `apt-get update` succeeds, and so does its repetition.
--control leaves out `pkgswarm apt enable`.
"""
# variants: --lagging-mirror

from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.site import RELEASES, start_site

INDEX_CONTENT = "".join(
    f"Package: package{index}\nDescription-md5: {generate_content(index, 16).hex()}\n"
    f"Description-en: test\n{' A line of the description.' * 20}\n\n" for index in range(10000)).encode()


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        site.publish_suite([("hello", "2", 1000)], synchronizes_mirror="--lagging-mirror" not in sys.argv,
                           indexes={"main/i18n/Translation-en": INDEX_CONTENT})
        peer, results = site.start_peer(), []
        for release in RELEASES:
            machine = site.create_machine(release)
            machine.write_file("etc/apt/apt.conf.d/50languages", 'Acquire::Languages "en";\n')
            site.mount_file_system(machine.root / "var/lib/apt/lists", "-t", "tmpfs", "-o",
                                   f"size={int(1.6 * len(INDEX_CONTENT))},mode=755", "tmpfs")
            if not IS_CONTROL:
                machine.enable_peer(peer)
            updates = [machine.run_script("apt-get update --error-on=any") for _ in range(2)]
            results.append((release, [update.returncode for update in updates], "No space left" in updates[0].output))
        return not any(any(exit_codes) for _, exit_codes, _ in results), " | ".join(
            f"{release}: exit codes {exit_codes}, ENOSPC: {is_full}" for release, exit_codes, is_full in results)


run_check(check_promise)
