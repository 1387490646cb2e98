#!/usr/bin/env python3
"""Packages that are compressed with zstd or gzip get deltas for their plain form, which only an installation uses.

Trigger: version 2 of two packages has those compressions. It is published without Plain-Hashes, and then with it.
Expected: the first publish has no delta and says why. After the second, `apt-get download` tries no rebuild and an upgrade
rebuilds both. In the control the packages have xz, and both publishes have deltas.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import build_application, start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.new_packages = [build_application(site.cluster.directory, name, "2", compression="xz" if IS_CONTROL else compression)
                             for name, compression in (("alpha", "zstd"), ("beta", "gzip"))]
        site.publish_packages(site.new_packages, lists_hashes=False)
        output = site.cluster.origin.run_command("publish", "--dry-run", "--explain-deltas", site.archive.directory)
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("bookworm")
        machine.require_success("cd /tmp && apt-get download alpha beta")
        download_status = peer.get_status()
        machine, peer = site.create_swarm_machine("bookworm")
        result = machine.run_script("apt-get -y upgrade")
        expected = 0 if IS_CONTROL else 2, IS_CONTROL, ["plain", "plain"], 0, 0
        actual = (output.count("list-plain-hashes"), download_status["bytes_rebuilt"] > 0, site.describe_forms(machine),
                  download_status["rebuild_failure_total"] + peer.get_status()["rebuild_failure_total"], result.returncode)
        return actual == expected, f"reasons, a rebuild for the download, forms, failures and exit code: expected {expected}, actual {actual}"


run_check(check_promise)
