#!/usr/bin/env python3
"""P6: `apt-get update` succeeds with pkgswarm if it does with stock apt.

Trigger: the suite has no Acquire-By-Hash, and the machine's mirror has not yet synchronized the newest publish.
The peer answers InRelease, and is stopped while it downloads Packages at a limited rate.
With --full-store it keeps running, but has no room for Packages.
Expected: the update succeeds, with the mirror's lists or with the swarm's. --control synchronizes the mirror.
"""

# variants: --full-store
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.site import start_site

HAS_FULL_STORE = "--full-store" in sys.argv
UPDATE_SCRIPT = "apt-get update --error-on=any"


def publish_version(site, version, **options):
    packages = [(f"hello{index}", version, 100, "amd64", f"Comment: {generate_content((index, version), 10_000).hex()}\n")
                for index in range(120)]
    site.publish_suite(packages, uses_by_hash=False, **options)


def check_promise():
    with start_site() as site:
        publish_version(site, "1")
        publish_version(site, "2", synchronizes_mirror=IS_CONTROL)
        site.create_machine("trixie").require_success(UPDATE_SCRIPT)
        peer = site.start_peer("--max-store-size=1MB" if HAS_FULL_STORE else "--max-download-rate=100kB/s")
        update = site.create_machine("trixie").enable_peer(peer).start_script(UPDATE_SCRIPT)
        if not HAS_FULL_STORE:
            wait_until(lambda: peer.get_status()["remaining_bytes"] > 500_000, "the peer downloads Packages", 60)
            peer.process.terminate()
        output = update.communicate(timeout=100)[0]
        return update.returncode == 0, f"apt-get update exited {update.returncode}: {find_error(output)}"


run_check(check_promise)
