#!/usr/bin/env python3
"""`--prefetch installed` stores what `apt full-upgrade` would download.

Trigger: a second source names a suite of the archive that has no index for the source's component.
apt skips that index with a warning, and upgrades from the first source.
Expected: the peer prefetches the new version of the installed package.
The control's second source names a component that the suite has.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.site import start_site

PACKAGE_PATH = "pool/main/hello_2_amd64.deb"


def check_promise():
    with start_site() as site:
        site.archive.write_suite([("other", "1", 1000)], suite="updates")
        site.publish_suite([("hello", "1", 100_000)])
        machine = site.create_machine("bookworm")
        component = "main" if IS_CONTROL else "contrib"
        machine.write_file("etc/apt/sources.list.d/updates.list", f"deb {site.mirror.url} updates {component}\n")
        machine.require_success("apt-get update && apt-get --yes install hello")
        peer = site.start_peer("--prefetch=installed", f"--dpkg-status={machine.root}/var/lib/dpkg/status")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 100_000)]))
        assert PACKAGE_PATH in machine.require_success("apt-get update && apt-get --print-uris --yes dist-upgrade")
        try:
            wait_until(lambda: peer.list_files()[PACKAGE_PATH]["complete"], "prefetch complete")
        except TimeoutError:
            warnings = [line for line in peer.log_path.read_text().splitlines() if "prefetch is incomplete" in line]
            return False, f"{PACKAGE_PATH} is not stored after 15 s; the last warning ends with {''.join(warnings)[-45:]!r}"
        return True, f"the peer prefetched {PACKAGE_PATH}"


run_check(check_promise)
