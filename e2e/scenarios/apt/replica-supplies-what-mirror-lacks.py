#!/usr/bin/env python3
"""P6: a fix is installable while the mirror lags, even if the origin and then the peer stop.

Trigger: the roster has two replicas, and the mirror lacks the newest publish. The origin stops before `apt-get update`, and the
peer after it. With --paused, the origin and one replica hang instead. With --remote-list, the source is a remote mirror list.
With --https, the source uses https, and only one replica has an https URL.
Expected: apt installs the newest version. The control's mirror has it.
"""
# variants: --paused --remote-list --https

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.replica import create_proxy_handler, wait_for_copies
from lib.site import RELEASES, start_site


def configure_sources(site, machines, peer):
    source_uri = archive_url = site.mirror.url
    if "--remote-list" in sys.argv:
        site.archive.write_file("mirrors.list", f"{site.mirror.url}\n".encode())
        site.synchronize_mirror()
        source_uri = f"mirror+{site.mirror.url}/mirrors.list"
        archive_url += f" --archive-url {source_uri}"
    if "--https" in sys.argv:
        replica = site.cluster.replicas[0]
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        proxy = TlsMirror(None, site.cluster.directory / "keys", intercept=create_proxy_handler(replica))
        site.cluster.change_roster("add-replica", replica.address, "--key", site.cluster.directory / "keys/replicas/0.key", "--url", proxy.url)
        source_uri = archive_url = mirror.url
    for machine in machines:
        if "--https" in sys.argv:
            machine.use_tls_source(mirror, source_uri)
            machine.write_file("etc/apt/certificate.pem", mirror.certificate_path.read_text() + proxy.certificate_path.read_text())
        machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
        # On a loaded host, the probe of the servers can exceed a fifth of the default timeout.
        machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "20"; Acquire::http::Timeout "3600";\n')
        machine.enable_peer(peer, archive_url)


def check_promise():
    with start_site(replica_count=2) as site:
        site.publish_suite([("hello", "1", 1000)])
        wait_for_copies(site.cluster, 3)
        peer, machines = site.start_peer(), [site.create_machine(release) for release in RELEASES]
        configure_sources(site, machines, peer)
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=IS_CONTROL))
        wait_for_copies(site.cluster, 3)
        for path in ("InRelease", "main/binary-amd64/Packages.xz"):
            peer.fetch_file(f"dists/stable/{path}")
        if "--paused" in sys.argv:
            for server in (site.cluster.origin, site.cluster.replicas[1]):
                server.pause_process()
        else:
            site.cluster.origin.kill_process()
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        results = [machine.run_script("apt-get --yes install hello") for machine in machines]
        versions = {machine.get_installed_version("hello") for machine in machines}
        return versions == {"2"}, f"installed versions: expected 2, actual {versions}; {find_error(results[0].output)}"


run_check(check_promise)
