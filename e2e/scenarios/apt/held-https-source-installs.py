#!/usr/bin/env python3
"""A held machine can install the packages of its generation while the origin retains them.

Trigger: the source uses https and the origin http. The healthy peer has `--sharing=off` and is on hold.
The next publish replaces a package, and the mirror deletes the earlier version.
Expected: apt installs the held version, which the origin can send over an encrypted session.
The control's peer has the default sharing mode. With --without-indexes, the peer lacks the release file and the index too.
With --lan, the peer has `--sharing=lan`, which forbids that session, and the swarm has a replica behind an https proxy.
"""
# variants: --without-indexes --lan

from lib import IS_CONTROL

import os
import sys

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.replica import create_proxy_handler
from lib.site import RELEASES, start_site


def check_promise():
    with start_site(replica_count=int("--lan" in sys.argv)) as site:
        site.publish_suite([("hello", "1", 20_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        for replica in site.cluster.replicas:
            proxy = TlsMirror(None, replica.state_directory.parent, intercept=create_proxy_handler(replica))
            site.cluster.change_roster("add-replica", replica.address, "--key", site.cluster.directory / "keys/replicas/0.key", "--url", proxy.url)
            mirror.certificate_path.write_text(mirror.certificate_path.read_text() + proxy.certificate_path.read_text())
            os.environ["SSL_CERT_FILE"] = str(proxy.certificate_path)
        sharing = "internet" if IS_CONTROL else "lan" if "--lan" in sys.argv else "off"
        peer = site.start_peer(f"--sharing={sharing}")
        machines = {release: site.create_machine(release) for release in RELEASES}
        if "--without-indexes" not in sys.argv:
            peer.run_command("get", "dists/stable/InRelease", "dists/stable/main/binary-amd64/Packages")
        peer.run_command("hold")
        for machine in machines.values():
            machine.use_tls_source(mirror, mirror.url)
            machine.enable_peer(peer, mirror.url)
        (site.archive.directory / "pool/main/hello_1_amd64.deb").unlink()
        site.publish_suite([("hello", "2", 20_000)])
        results = {release: machine.run_script("apt-get update --error-on=any && apt-get --yes install hello")
                   for release, machine in machines.items()}
        versions = {release: machine.get_installed_version("hello") for release, machine in machines.items()}
        return set(versions.values()) == {"1"}, "; ".join(
            f"{release}: exit code {result.returncode}, hello {versions[release]}, {find_error(result.output)}"
            for release, result in results.items())


run_check(check_promise)
