#!/usr/bin/env python3
"""Withdrawals reach a container through the host's running peer.

Trigger: a container is set up as in that guide, without the peer's state directory. It has downloaded a package
into apt's cache before the withdrawal. The peer runs and has the withdrawal.
Expected: apt does not install the package.
--control leaves out the earlier download.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        run_command("ip", "address", "add", "172.17.0.1/16", "dev", "lo")
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--http-listen=0.0.0.0:9977", "--http-allow=172.17.0.0/16")
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.require_success(f"pkgswarm apt enable --gateway 172.17.0.1:9977 --archive-url {site.mirror.url}")
            machine.require_success("apt-get update --error-on=any")
            if not IS_CONTROL:
                machine.require_success("apt-get --yes --download-only install hello")
        site.cluster.origin.run_command("withdraw", "--reason", "Deletes /home", "pool/main/hello_1_amd64.deb")
        wait_until(lambda: "Deletes" in (peer.state_directory / "apt-overrides.json").read_text(), "peer has the withdrawal")
        results = {}
        for machine in machines:
            machine.run_script("apt-get --yes install hello")
            results[machine.release] = machine.get_installed_version("hello") == "1"
        return not any(results.values()), f"withdrawn package installed: {results}"


run_check(check_promise)
