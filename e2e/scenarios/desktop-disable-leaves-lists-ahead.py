#!/usr/bin/env python3
"""G1, A3: after `pkgswarm apt disable` or the removal of the package, apt works with its mirror as without pkgswarm.

Trigger: apt updates through a healthy peer while its mirror lacks the newest publish. The user then runs `pkgswarm apt disable`,
as the package's prerm does, and `apt-get update && apt-get upgrade`.
With --detached, the suite has no InRelease or by-hash paths. With --mirror-list, the source is a mirror+file: list.
With --hold, apt is enabled again while the peer is on hold and stopped, and must keep its lists until the second disable.
With --deleted-binary, the binary is unusable instead, and `apt disable` never runs. With --no-update, no update succeeds before the upgrade.
Expected: apt installs authenticated packages before the update, also after a failed one, and the upgrade installs the mirror's version.
The control omits the update through the peer.
"""
# variants: --detached --mirror-list --hold --deleted-binary --no-update

from lib import IS_CONTROL

import sys

from lib.client import RELEASES, find_error, run_check, start_site


def publish_version(site, version, **options):
    is_detached = "--detached" in sys.argv
    return site.publish_suite([("hello", version, 20_000), ("tool", "1", 20_000)], is_detached=is_detached, uses_by_hash=not is_detached, **options)


def check_promise():
    with start_site() as site:
        publish_version(site, "1")
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            if "--mirror-list" in sys.argv:
                machine.write_file("etc/apt/mirrors.txt", f"{site.mirror.url}\n")
                machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.txt stable main\n")
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        publish_version(site, "2")
        peer.wait_for_generation(publish_version(site, "3", synchronizes_mirror=False))
        for name, machine in machines.items():
            if not IS_CONTROL:
                machine.require_success("apt-get update --error-on=any")
            if name in RELEASES and "--deleted-binary" in sys.argv:
                site.mount_file_system(machine.root / "usr/bin/pkgswarm", "--bind", "/dev/null")
            elif name in RELEASES:
                machine.require_success("pkgswarm apt disable")
        if "--hold" in sys.argv and not IS_CONTROL:
            peer.run_command("hold")
            peer.process.terminate()
            peer.process.wait()
            for release in RELEASES:
                result = machines[release].enable_peer(peer).run_script("apt-get update --error-on=any && pkgswarm apt disable")
                if result.returncode or machines[release].get_candidate("hello") != "3":
                    return True, f"{release}: update on hold: exit code {result.returncode}, {find_error(result.output)}"
        failing_update = "apt-get update --error-on=any -o Acquire::Retries=0 -o Acquire::http::Proxy=http://127.0.0.1:1"
        update = "true" if "--no-update" in sys.argv and not IS_CONTROL else "apt-get update --error-on=any"
        script = f"! {failing_update} >/dev/null 2>&1 && apt-get --yes install tool/stable && {update} && apt-get --yes upgrade"
        results = {name: machine.run_script(script) for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        is_broken = any(result.returncode or machines[name].get_installed_version("hello") != "2" for name, result in results.items())
        return is_broken, "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
