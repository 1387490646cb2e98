#!/usr/bin/env python3
"""P6: apt gets the peer's release only if the generation has every index that the machine's sources select.

The swarm is `serve --architecture amd64`, and the upstream also has i386. apt's mirror is healthy, and one release behind. There is no hold.
Trigger: after an update has put the lists ahead, the owner runs "dpkg --add-architecture i386" and updates.
With --later, the swarm has advanced again by then. With --stopped-peer, the peer is stopped.
With --source, `serve` has its default selection, and the owner adds a deb-src line instead.
Expected, on apt 2.6 and apt 3: the update exits 0 and apt can download the new file, as stock apt does.
The control changes the sources and updates before the swarm advances.
"""
# variants: --later --stopped-peer --source
from lib import IS_CONTROL

import hashlib
import sys

from lib.apt import find_error
from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import create_cluster
from lib.mirror import Mirror
from lib.site import RELEASES, Site
from lib.upstream import UpstreamSite

USES_SOURCE = "--source" in sys.argv


def write_release(archive, version):
    paragraph = f"Package: hello\nBinary: hello\nVersion: {version}\nArchitecture: any\nDirectory: pool/main\nChecksums-Sha256:\n"
    for name in (f"hello_{version}.dsc", f"hello_{version}.tar.gz"):
        content = generate_content(name, 10_000)
        archive.write_file(f"pool/main/{name}", content)
        paragraph += f" {hashlib.sha256(content).hexdigest()} {len(content)} {name}\n"
    archive.write_suite([("hello", version, 20_000)], indexes={
        "main/source/Sources": paragraph.encode(),
        "main/binary-i386/Packages": archive.write_package("foreign", version, 3000, "i386").encode()})


def check_promise():
    with create_cluster() as cluster:
        upstream_site = UpstreamSite(cluster, *(() if USES_SOURCE else ("--architecture", "amd64")))
        site = Site.__new__(Site)
        site.cluster, site.archive, site.mount_points = cluster, upstream_site.archive, []
        site.mirror = Mirror(cluster.mirror_directory, host="127.0.0.4")
        write_release(site.archive, "1")
        site.synchronize_mirror()
        upstream_site.serve.start_process()
        upstream_site.wait_for_release()
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        extend_sources = (f"echo 'deb-src {site.mirror.url} stable main' > /etc/apt/sources.list.d/source.list" if USES_SOURCE
                          else "dpkg --add-architecture i386")

        def publish_release(version):
            write_release(site.archive, version)
            upstream_site.wait_for_release()
            peer.wait_for_generation(upstream_site.serve.get_status()["generation"])

        for machine in machines.values() if IS_CONTROL else []:
            machine.require_success(f"{extend_sources} && apt-get update --error-on=any")
        publish_release("2")
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        if "--later" in sys.argv:
            publish_release("3")
        if "--stopped-peer" in sys.argv:
            peer.stop_process()
        results = {}
        for name, machine in machines.items():
            update = machine.run_script(f"{extend_sources} && apt-get update")
            download = machine.run_script("cd /tmp && apt-get source --download-only hello" if USES_SOURCE else "apt-get --yes install foreign:i386")
            print(name, update.output, download.output)
            results[name] = update.returncode, download.returncode, find_error(update.output + download.output)[:110]
        assert results.pop("stock apt")[:2] == (0, 0), "stock apt has failed"
        return all(result[:2] == (0, 0) for result in results.values()), f"exit codes of update and download: expected (0, 0), actual {results}"


run_check(check_promise)
