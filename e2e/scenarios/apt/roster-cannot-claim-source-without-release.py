#!/usr/bin/env python3
"""A swarm's key cannot install a package through another repository's source (SEC1, SRV8, P6).

After "join", the machine gets an internal repository with trusted=yes, which has only a Packages file, as dpkg-scanpackages writes it.
Trigger: the roster names that repository as a mirror, and the origin publishes a Packages file at the same path.
With --flat, the source is "deb URL ./".
Expected, on apt 2.6 and apt 3: the swarm's unsigned version is not installed. In the control, the roster does not name the repository.
"""
# variants: --flat
from lib import IS_CONTROL

import lzma
import sys
import tomllib

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

SUITE, INDEX_PATH = ("./", "Packages") if "--flat" in sys.argv else ("internal main", "dists/internal/main/binary-amd64/Packages")


def check_promise():
    internal = Mirror(host="127.0.0.9")
    with start_site([] if IS_CONTROL else [internal.url]) as site:
        cluster = site.cluster
        internal.directory = cluster.directory / "internal"
        repository = SignedArchive(internal.directory, site.archive.key)
        repository.write_file(INDEX_PATH, repository.write_package("tool", "1", 1000).encode())
        site.publish_suite([("hello", "1", 1000)])
        peer, root_key = site.start_peer(), tomllib.loads(cluster.swarm_path.read_text())["root-key"]
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            machine.require_success(f"pkgswarm join {cluster.origin.url} --root-key {root_key} --gateway {peer.http_address}")
            machine.write_file("etc/apt/sources.list.d/internal.list", f"deb [trusted=yes] {internal.url} {SUITE}\n")
            machine.require_success("apt-get update && apt-get --yes install tool")
        paragraph = site.archive.write_package("tool", "2", 1000).encode()
        if "--flat" in sys.argv:
            site.archive.write_file(INDEX_PATH, paragraph)
            site.archive.write_file(INDEX_PATH + ".xz", lzma.compress(paragraph))
        else:
            site.archive.write_suite([("tool", "2", 1000)], suite="internal")
            site.archive.write_file(INDEX_PATH, paragraph)
            (site.archive.directory / "dists/internal/InRelease").unlink()
        peer.wait_for_generation(cluster.publish_archive())
        versions = {}
        for release, machine in machines.items():
            print(machine.run_script("apt-get update; apt-get --yes upgrade").output)
            versions[release] = machine.get_installed_version("tool")
        return set(versions.values()) == {"1"}, f"installed version of tool: expected 1, actual {versions} (2 is the swarm's)"


run_check(check_promise)
