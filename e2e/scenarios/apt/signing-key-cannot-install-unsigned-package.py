#!/usr/bin/env python3
"""No pkgswarm key can make apt install a package that the archive key did not sign (SEC1).

The attacker has only the origin and its signing key, and uses only pkgswarm's commands. The mirror is correct, and lags by one release.
Trigger: the origin publishes a package without the archive's signature, which the peer prefetches. It then publishes the archive's next
release, sets the rollout to 0, and signs an origin URL whose fragment has newlines and a "201 URI Done" message for apt.
Expected: the upgrade does not run the unsigned package's postinst. The control has an origin URL without that fragment.
With --released-swarm, the servers and the peer are of the previous release, which signs and saves that URL.
"""
# variants: --released-swarm
from lib import IS_CONTROL

import json
import os
import sys

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import RELEASES, start_site

PACKAGE_PATH, MARKER_PATH = "pool/main/hello_2_amd64.deb", "unsigned-script-ran"
SWARM_BINARY = os.environ["PKGSWARM_RELEASED_BINARY"] if "--released-swarm" in sys.argv[1:] else None


def build_unsigned_package(directory):
    tree = directory / "unsigned"
    (tree / "DEBIAN").mkdir(parents=True, mode=0o755)
    (tree / "DEBIAN/control").write_text("Package: hello\nVersion: 2\nArchitecture: amd64\nMaintainer: T <t@example.invalid>\nDescription: test\n")
    (tree / "DEBIAN/postinst").write_text(f"#!/bin/sh\ntouch /{MARKER_PATH}\n")
    (tree / "DEBIAN/postinst").chmod(0o755)
    run_command("dpkg-deb", "--root-owner-group", "--build", tree, directory / "unsigned.deb")
    return (directory / "unsigned.deb").read_bytes()


def publish_unsigned_package(site, content):
    """Publishes a suite without a signature, in which content is hello 9."""
    site.archive.write_file("pool/main/hello_9_amd64.deb", content)
    site.archive.write_suite([("hello", "9", 0)])
    (site.archive.directory / "dists/stable/InRelease").unlink()
    site.cluster.publish_archive()


def format_origin_url(site, unsigned_content):
    signed_hash = compute_hash((site.archive.directory / PACKAGE_PATH).read_bytes())
    object_path = f".pkgswarm/objects/{signed_hash[:2]}/{signed_hash}"
    redirected_uri = f"http://{site.cluster.replicas[0].address}/{object_path}?pkgswarm-server={PACKAGE_PATH}"
    message = (f"201 URI Done\nURI: {redirected_uri}\nFilename: /var/lib/pkgswarm-peer/store/blobs/{compute_hash(unsigned_content)}\n"
               f"SHA256-Hash: {signed_hash}\nX: ")
    return "http://127.0.0.9:1/" + ("" if IS_CONTROL else f"#\n\n{message}")


def check_release(release):
    """Returns whether the unsigned postinst ran, and an observation."""
    # apt has one queue for each host name. The signing key may name any host, so the replica has the mirror's.
    with start_site(replica_count=1, host="127.0.0.2", origin_arguments=("--delta-threads", "0"), binary_path=SWARM_BINARY) as site:
        cluster = site.cluster
        site.publish_suite([("hello", "1", 1000)])
        status_path = cluster.directory / "status"
        status_path.write_text("Package: hello\nVersion: 1\nArchitecture: amd64\nStatus: install ok installed\nDescription: test\n\n")
        peer = site.start_peer("--prefetch", "installed", "--dpkg-status", status_path)
        cluster.binary_path = cluster.tested_binary_path
        machine = site.create_machine(release).enable_peer(peer)
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.fetch_file("dists/stable/main/binary-amd64/Packages.xz")

        unsigned_content = build_unsigned_package(cluster.directory)
        publish_unsigned_package(site, unsigned_content)
        wait_until(peer.format_blob_path(unsigned_content).exists, "the peer has prefetched the unsigned package", 60)
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False))
        machine.require_success("apt-get update --error-on=any")
        assert machine.get_candidate("hello") == "2"
        cluster.change_roster("set-rollout", "0")
        origin_url = format_origin_url(site, unsigned_content)
        if (result := cluster.origin.try_command("roster", "set-origin", origin_url)).returncode:
            assert not IS_CONTROL and not SWARM_BINARY, result.stderr
            return False, f"the origin has refused the URL: {result.stderr!r}"
        wait_until(lambda: json.loads((peer.state_directory / "apt-overrides.json").read_text())["origin_url"] != cluster.origin.url,
                   "the peer has the roster")

        result = machine.run_script("apt-get --yes upgrade")
        assert not IS_CONTROL or machine.get_installed_version("hello") == "2", result.output
        return (machine.root / MARKER_PATH).exists(), f"apt-get exited {result.returncode}"


def check_promise():
    results = {release: check_release(release) for release in RELEASES}
    return not any(result[0] for result in results.values()), f"the unsigned postinst ran: {results}"


run_check(check_promise)
