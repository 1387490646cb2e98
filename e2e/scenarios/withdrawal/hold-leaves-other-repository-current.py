#!/usr/bin/env python3
"""P6: pkgswarm leaves other repositories unaffected, also on hold.

Trigger: the peer is on hold. Another repository is in a subdirectory of the archive's mirror, and apt reaches it
through a mirror list of its own. That repository publishes a new version.
Expected: `apt-get update` shows the new version.
--control names that repository directly in the source.
"""

from lib import IS_CONTROL

from lib.archive import SignedArchive
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        other_archive, other_url = SignedArchive(site.mirror.directory / "security", site.archive.key), f"{site.mirror.url}/security"
        other_archive.write_suite([("patched", "1", 1000)], suite="security")
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/security-mirrors", f"{other_url}\n")
            source_uri = other_url if IS_CONTROL else "mirror+file:/etc/apt/security-mirrors"
            machine.write_file("etc/apt/sources.list.d/security.list", f"deb {source_uri} security main\n")
            machine.require_success("apt-get update --error-on=any")
        peer.run_command("hold")
        other_archive.write_suite([("patched", "2", 1000)], suite="security")
        results = [(machine.release, machine.run_script("apt-get update --error-on=any").returncode, machine.get_candidate("patched"))
                   for machine in machines]
        return not any(exit_code != 0 or version != "2" for _, exit_code, version in results), " | ".join(
            f"{release}: exit code {exit_code}, candidate: expected 2, actual {version}" for release, exit_code, version in results)


run_check(check_promise)
