#!/usr/bin/env python3
"""HW7, MON9: a missed withdrawal is refused if a server reports it, or `doctor` says that the check is off.

Trigger: a later file in apt.conf.d has `#clear DPkg::Pre-Install-Pkgs;`, as is used to turn off debconf's preconfiguration.
The peer is stopped before a withdrawal. The method leaves the query to the hook, although its configuration shows no hook.
Expected, on apt 2.6 and apt 3: the package is not installed, or `doctor` has reported the missing hook. The control omits the file.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site

DOCTOR_COMMAND = "pkgswarm doctor --state-directory /var/lib/pkgswarm-peer | grep -w apt"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        findings = {}
        for release, machine in machines.items():
            machine.require_success("apt-get update --error-on=any")
            previous_findings = machine.require_success(DOCTOR_COMMAND)
            if not IS_CONTROL:
                machine.write_file("etc/apt/apt.conf.d/99no-preconfigure", "#clear DPkg::Pre-Install-Pkgs;\n")
            findings[release] = " ".join(machine.run_script(DOCTOR_COMMAND).output.split()), machine.run_script(DOCTOR_COMMAND).output != previous_findings
        peer.stop_process()
        site.cluster.origin.run_command("withdraw", "pool/main/hello_1_amd64.deb")
        is_installed = {release: machine.run_script("apt-get --yes -o Acquire::pkgswarm::Timeout=30 install hello").returncode == 0
                        for release, machine in machines.items()}
        return all(findings[release][1] or not is_installed[release] for release in RELEASES), "; ".join(
            f"{release}: withdrawn package installed: {is_installed[release]}, doctor: {findings[release][0][:100]}" for release in RELEASES)


run_check(check_promise)
