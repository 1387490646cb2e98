#!/usr/bin/env python3
"""HW6, HW7, HW12: the check before dpkg also applies if the machine's apt installs into another root.

Trigger: apt runs with `-o Dir=/target -o DPkg::Chroot-Directory=/target`, as image builders run it. It uses pkgswarm's
methods, but runs the hooks inside /target, where `[ ! -x HOOK ] || HOOK` succeeds without a check. The peer is healthy and
knows the withdrawal, and the package is in apt's cache.
With --missed, the cache is empty, and the peer was stopped before the withdrawal. The method leaves the query to the hook.
With --hold, apt's lists are later than a new hold.
With --enabled, `apt enable` has also run inside /target after the withdrawal, and every node is stopped. The hook exists, but looks for
its copy of the withdrawals below /target/target.
With --without-proc, /target has no /proc.
Expected, on apt 2.6 and apt 3: the package is not installed. The control installs into the machine's own root.
"""
# variants: --enabled --hold --missed --without-proc

from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

PATH = "pool/main/hello_2_amd64.deb"
TARGET_OPTIONS = "-o Dir=/target -o Dir::State::status=/target/var/lib/dpkg/status -o DPkg::Chroot-Directory=/target"
COMMAND = f"apt-get --yes {'' if IS_CONTROL else TARGET_OPTIONS}"


def install_package(release):
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        if "--hold" in sys.argv:
            site.archive.write_suite([("hello", "2", 1000)])
            site.synchronize_mirror()
        else:
            site.publish_suite([("hello", "2", 1000)])
        peer = site.start_peer("--prefetch=off")
        machine, target = site.create_machine(release).enable_peer(peer), site.create_machine(release)
        (machine.root / "target").mkdir()
        if "--without-proc" in sys.argv:
            site.mount_file_system(target.root / "proc", "-t", "tmpfs", "tmpfs")
        site.mount_file_system(machine.root / "target", "--rbind", target.root)
        machine.require_success(f"{COMMAND} update --error-on=any")
        if "--hold" in sys.argv:
            peer.run_command("hold")
        elif "--missed" in sys.argv:
            peer.stop_process()
            site.cluster.origin.run_command("withdraw", PATH)
        else:
            machine.require_success(f"{COMMAND} --download-only install hello")
            site.cluster.origin.run_command("withdraw", PATH)
            wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        if "--enabled" in sys.argv:
            target.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
            assert (target.root / "etc/apt/pkgswarm-methods/apt-withdrawn").read_text()
            for node in site.cluster.nodes:
                node.kill_process()
        result = machine.run_script(f"{COMMAND} install hello")
        is_installed = (machine if IS_CONTROL else target).get_installed_version("hello") == "2"
        assert is_installed or "withdrawn" in result.output or "on hold" in result.output, result.output
        return is_installed


def check_promise():
    results = {release: install_package(release) for release in RELEASES}
    return not any(results.values()), f"refused package installed: expected False, actual {results}"


run_check(check_promise)
