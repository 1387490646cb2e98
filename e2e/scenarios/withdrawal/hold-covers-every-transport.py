#!/usr/bin/env python3
"""A hold applies to apt's lists, whatever would replace them.

Trigger: the peer is on hold, the archive publishes a later version, and apt reaches it with a method that is not pkgswarm's.
With --file or --copy, the source changes to a local copy with that scheme instead.
With --trusted, it changes to an unlisted mirror with trusted=yes, for which apt needs no release file.
With --replaced, an update without apt's hooks has stored the later lists.
With --other-key, a repository with the archive's Origin and Suite but another signing key offers the later version.
Expected: apt does not install that version, and the next ordinary update shows the held one. With --other-key it does install it.
The control is not on hold.
"""
# variants: --file --copy --trusted --replaced --other-key

from lib import IS_CONTROL

import shutil
import sys

from lib.archive import SignedArchive, SigningKey
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

VARIANT = [*sys.argv, "--method"][1]
STOCK_METHOD = "-o Dir::Bin::Methods::http=/usr/lib/apt/methods/http"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            peer.run_command("hold")
        site.publish_suite([("hello", "2", 1000)])
        if VARIANT == "--other-key":
            (site.cluster.directory / "other").mkdir()
            other = SignedArchive(site.cluster.directory / "other/archive", SigningKey(site.cluster.directory / "other"))
            other.release_time += 3600
            other.write_suite([("hello", "2", 1000)])
            other_url = Mirror(other.directory, host="127.0.0.4").url
        observations = set()
        for machine in machines:
            if VARIANT in ("--file", "--copy"):
                site.mount_file_system(machine.root / "srv", "--bind", site.mirror.directory)
                machine.write_file("etc/apt/sources.list", f"deb {VARIANT[2:]}:/srv stable main\n")
                machine.run_script("apt-get update")
            elif VARIANT == "--trusted":
                machine.write_file("etc/apt/sources.list", f"deb [trusted=yes] {Mirror(site.mirror.directory).url} stable main\n")
                machine.run_script("apt-get update")
            elif VARIANT == "--other-key":
                shutil.copy(other.key.keyring_path, machine.root / "etc/apt/trusted.gpg.d/other.gpg")
                machine.write_file("etc/apt/sources.list", f"deb {other_url} stable main\n")
                machine.run_script("apt-get update")
            elif VARIANT == "--replaced":
                machine.write_file("etc/apt/no-hooks", "#clear APT::Update::Post-Invoke;\n")
                machine.require_success(f"apt-get -c /etc/apt/no-hooks {STOCK_METHOD} update")
                assert machine.get_candidate("hello") == "2"
            else:
                machine.run_script(f"apt-get {STOCK_METHOD} update")
            candidate = None if VARIANT == "--replaced" else machine.get_candidate("hello")
            machine.run_script("apt-get --yes install hello")
            is_later = "2" in (candidate, machine.get_installed_version("hello"))
            machine.write_file("etc/apt/sources.list", f"deb {site.mirror.url} stable main\n")
            machine.require_success("apt-get update --error-on=any")
            observations.add((is_later, machine.get_candidate("hello")))
        expected = (True, "2") if IS_CONTROL or VARIANT == "--other-key" else (False, "1")
        return observations == {expected}, f"later version offered, and the final candidate: expected {expected}, actual {observations}"


run_check(check_promise)
