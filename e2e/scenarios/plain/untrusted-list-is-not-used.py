#!/usr/bin/env python3
"""Only the signed list of the package's own repository permits a plain package, and a wrong list fails no upgrade.

Trigger: the archive signs a list with other hashes. With --other-repository, only another signed repository has the
right list. With --unsigned, the source is trusted=yes and has no signature. With --stale, apt's directory has a list that the
release file no longer has. With --modified, the list changes after the signature, and apt must not store it.
Expected: dpkg gets the published files. The control has the archive's right list, and dpkg gets plain ones.
"""
# variants: --other-repository --unsigned --stale --modified --late
from lib import IS_CONTROL

import re
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.plain import LIST_PATH, start_plain_site
from lib.site import RELEASES

VARIANT = "control" if IS_CONTROL else next((argument for argument in sys.argv if argument.startswith("--")), "wrong")


def replace_hashes(content):
    return re.sub(r" [0-9a-f]{8}(?=[0-9a-f]{56} )", " 00000000", content)


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, VARIANT != "--other-repository", replace_hashes if VARIANT == "wrong" else None)
        machines = [site.create_swarm_machine(release) for release in RELEASES]
        script = "true"
        if VARIANT == "--other-repository":
            other = Mirror(site.cluster.directory / "other")
            site.write_signed_suite(other.directory, site.new_packages)
            script = f"echo deb {other.url} stable main >>/etc/apt/sources.list; apt-get update && ls /var/lib/apt/lists/*Plain-Hashes"
        elif VARIANT == "--stale":
            site.publish_packages(site.new_packages, lists_hashes=False)
            script = "cp /var/lib/apt/lists/*Plain-Hashes /tmp && apt-get update && cp /tmp/*Plain-Hashes /var/lib/apt/lists"
        elif VARIANT in ("--unsigned", "--modified"):
            for _, peer in machines:
                peer.stop_process()
            if VARIANT == "--unsigned":
                (site.mirror.directory / "dists/stable/InRelease").unlink()
                script = "sed -i 's/^deb/deb [trusted=yes]/' /etc/apt/sources.list; rm /var/lib/apt/lists/*_*; apt-get update && ls /var/lib/apt/lists/*Plain-Hashes"
            else:
                site.cluster.origin.stop_process()
                (site.mirror.directory / LIST_PATH).write_text(replace_hashes((site.mirror.directory / LIST_PATH).read_text()))
                script = "mv /var/lib/apt/lists/*Plain-Hashes /tmp; apt-get update && [ ! -s /var/lib/apt/lists/*Plain-Hashes ]"
        for machine, _ in machines:
            machine.require_success(script)
        expected_forms = ["plain" if IS_CONTROL else "published"] * 2
        for machine, peer in machines:
            if VARIANT in ("--unsigned", "--modified"):
                peer.start_process()
            result = machine.run_script("apt-get -y upgrade")
            if (forms := site.describe_forms(machine)) != expected_forms or result.returncode:
                return False, f"{machine.release}: expected {expected_forms}, actual {forms} and exit code {result.returncode}"
            if VARIANT != "--modified" and not peer.get_status()["bytes_rebuilt"]:
                return False, f"{machine.release}: the peer rebuilt nothing"
        return True, f"dpkg got {expected_forms}"


run_check(check_promise)
