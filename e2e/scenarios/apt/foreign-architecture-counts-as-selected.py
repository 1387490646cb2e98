#!/usr/bin/env python3
"""P6: apt gets the peer's release only if the generation has every index that the machine's sources select.

The swarm is `serve --architecture amd64`. apt's mirror is healthy, and one release behind. apt's lists are the mirror's.
Trigger: "dpkg --add-architecture i386 && apt-get update". With --no-lists, that is the machine's first update, as in a container image.
Expected, on apt 2.6 and apt 3: two updates exit 0 and foreign:i386 installs, as with stock apt.
The control selects i386 with APT::Architectures too.
"""
# variants: --no-lists
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.cluster import create_cluster
from lib.mirror import Mirror
from lib.site import RELEASES, Site
from lib.upstream import UpstreamSite


def write_release(archive, version):
    archive.write_suite([("hello", version, 20_000)], indexes={
        "main/binary-i386/Packages": archive.write_package("foreign", version, 3000, "i386").encode()})


def check_promise():
    with create_cluster() as cluster:
        upstream_site = UpstreamSite(cluster, "--architecture", "amd64")
        site = Site.__new__(Site)
        site.cluster, site.archive, site.mount_points = cluster, upstream_site.archive, []
        site.mirror = Mirror(cluster.mirror_directory, host="127.0.0.4")
        write_release(site.archive, "1")
        site.synchronize_mirror()
        upstream_site.serve.start_process()
        upstream_site.wait_for_release()
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in [] if "--no-lists" in sys.argv else machines.values():
            machine.require_success("apt-get update --error-on=any")
        write_release(site.archive, "2")
        upstream_site.wait_for_release()
        peer.wait_for_generation(upstream_site.serve.get_status()["generation"])
        results = {}
        for name, machine in machines.items():
            if IS_CONTROL:
                machine.write_file("etc/apt/apt.conf.d/20architectures", 'APT::Architectures { "amd64"; "i386"; };\n')
            result = machine.run_script("dpkg --add-architecture i386; apt-get update; apt-get update && apt-get --yes install foreign:i386")
            results[name] = result.returncode, find_error(result.output)[:110]
        assert results.pop("stock apt")[0] == 0, "stock apt has failed"
        return not any(code for code, _ in results.values()), f"exit codes: expected 0, actual {results}"


run_check(check_promise)
