#!/usr/bin/env python3
"""P6: after `withdraw --undo` has reached the peer, apt installs the package.

Trigger: a container lacks the peer's state directory. Its mirror last synchronized between a withdrawal and its undo.
The peer has learned the undo, and then stops. The container does not reach the origin.
Expected: the installation succeeds. In the control, the container can read the state directory.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

PACKAGE_PATH = "pool/main/hello_1_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, origin = site.start_peer("--prefetch=off"), site.cluster.origin
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            if IS_CONTROL:
                machine.enable_peer(peer)
            else:
                machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
            machine.require_success("apt-get update --error-on=any")

        def has_withdrawal():
            return '"withdrawals"' in (peer.state_directory / "apt-overrides.json").read_text()

        origin.run_command("withdraw", PACKAGE_PATH)
        wait_until(has_withdrawal, "peer has the withdrawal", 60)
        site.synchronize_mirror()
        origin.run_command("withdraw", "--undo", PACKAGE_PATH)
        wait_until(lambda: not has_withdrawal(), "peer has the undo", 60)
        peer.stop_process()
        origin.kill_process()
        results = [machine.run_script("apt-get --yes install hello") for machine in machines]
        assert all(result.returncode == 0 or "withdrawn" in result.output for result in results), [result.output for result in results]
        refusal_count = sum(result.returncode != 0 for result in results)
        return refusal_count == 0, f"{refusal_count} of {len(results)} machines refused the restored package as withdrawn"


run_check(check_promise)
