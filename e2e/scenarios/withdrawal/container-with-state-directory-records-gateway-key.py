#!/usr/bin/env python3
"""A local user cannot end a hold or a withdrawal of an apt that has reached its gateway (security.md, "Local user", "The gateway's key").

A container sees the host's state directory, and reaches the gateway at an address that is not loopback, as with Docker's bridge.
Trigger: `apt enable` runs again while the peer is stopped, as postinst does at an upgrade. The peer then serves an update.
Later it is stopped, and a process without any key listens on its port. It answers that nothing is withdrawn.
Expected: apt still has the key, and refuses the withdrawn package. In the control, the peer runs during `apt enable`.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check, wait_until
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import RELEASES, start_site

OVERRIDES_PATH, HOST, PORT = "-/apt-overrides.json", "10.9.0.1", 9977


def check_promise():
    run_command("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000), ("harmful", "1", 1000)])
        peer = site.start_peer(f"--http-listen={HOST}:{PORT}", "--http-allow", f"{HOST}/32")
        peer.gateway_address = f"{HOST}:{PORT}"
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        if not IS_CONTROL:
            peer.stop_process()
        for machine in machines:
            machine.require_success("grep gateway_key /etc/apt/pkgswarm-methods/apt-overrides.json && pkgswarm apt enable")
        if not IS_CONTROL:
            peer.start_process()
        for machine in machines:
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        overrides = {**json.loads(peer.fetch_file(OVERRIDES_PATH)), "current": True}
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        wait_until(lambda: (peer.state_directory / "apt-withdrawn").read_text(), "the peer has the withdrawal")
        peer.kill_process()
        Mirror(host=HOST, port=PORT,
               intercept=lambda handler: handler.archive_path == OVERRIDES_PATH and handler.send_content(200, json.dumps(overrides).encode()))
        results = {}
        for machine in machines:
            machine.run_script("apt-get --yes install harmful")
            results[machine.release] = (machine.get_installed_version("harmful"),
                                        "gateway_key" in (machine.root / "etc/apt/pkgswarm-methods/apt-overrides.json").read_text())
        return set(results.values()) == {(None, True)}, f"version of the withdrawn package, key recorded: expected (None, True), actual {results}"


run_check(check_promise)
