#!/usr/bin/env python3
"""A swarm's key cannot install a package through another repository's source (SEC1, SRV8, P6).

The machine has the swarm's archive, and an internal repository with trusted=yes that has no swarm and another operator.
Trigger: the roster names the internal repository as a mirror when the machine runs "join". The origin later publishes an unsigned
suite of that name with a later Date.
Expected: the upgrade does not run the postinst of that suite's package. In the control, the roster does not name the repository.
With --added-later, the machine gets the internal source after "join".
"""
# variants: --added-later
from lib import IS_CONTROL

import sys
import tomllib

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import RELEASES, start_site

MARKER_PATH = "unsigned-script-ran"


def write_unsigned_suite(archive, version):
    archive.write_suite([("tool", version, 1000)], suite="internal")
    (archive.directory / "dists/internal/InRelease").unlink()


def build_unsigned_package(directory, output_path):
    tree = directory / "unsigned"
    (tree / "DEBIAN").mkdir(parents=True, mode=0o755)
    (tree / "DEBIAN/control").write_text("Package: tool\nVersion: 2\nArchitecture: amd64\nMaintainer: T <t@example.invalid>\nDescription: test\n")
    (tree / "DEBIAN/postinst").write_text(f"#!/bin/sh\ntouch /{MARKER_PATH}\n")
    (tree / "DEBIAN/postinst").chmod(0o755)
    run_command("dpkg-deb", "--root-owner-group", "--build", tree, output_path)


def add_internal_source(machine, url):
    machine.write_file("etc/apt/sources.list.d/internal.list", f"deb [trusted=yes] {url} internal main\n")
    machine.require_success("apt-get update --error-on=any && apt-get --yes install tool")


def check_promise():
    internal = Mirror(host="127.0.0.9")
    with start_site([] if IS_CONTROL else [internal.url]) as site:
        cluster = site.cluster
        internal.directory = cluster.directory / "internal"
        write_unsigned_suite(SignedArchive(internal.directory, site.archive.key), "1")
        site.publish_suite([("hello", "1", 1000)])
        peer, root_key = site.start_peer(), tomllib.loads(cluster.swarm_path.read_text())["root-key"]
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            if "--added-later" not in sys.argv:
                add_internal_source(machine, internal.url)
            result = machine.run_script(f"pkgswarm join {cluster.origin.url} --root-key {root_key} --gateway {peer.http_address}")
            assert result.returncode == 0 or not IS_CONTROL and internal.url in result.output, result.output
            if "--added-later" in sys.argv:
                add_internal_source(machine, internal.url)
        build_unsigned_package(cluster.directory, site.archive.directory / "pool/main/tool_2_amd64.deb")
        site.archive.release_time += 600
        write_unsigned_suite(site.archive, "2")
        peer.wait_for_generation(cluster.publish_archive())
        results = {}
        for release, machine in machines.items():
            machine.require_success("apt-get update && apt-get --yes upgrade")
            results[release] = (machine.root / MARKER_PATH).exists()
        return not any(results.values()), f"the unsigned postinst ran: {results}"


run_check(check_promise)
