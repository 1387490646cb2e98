#!/usr/bin/env python3
"""The hook's query for withdrawals uses apt's certificates and credentials, and only precedes an installation.

Trigger: the peer stops, a package is withdrawn, and the origin stops. apt's https mirror needs `CaInfo` and auth.conf.
Expected: apt refuses that package, installs another one, and removes that without a request.
In the control, the peer stops after it has saved the withdrawal.
"""

from lib import IS_CONTROL

import shutil

from lib.check import run_check, wait_until
from lib.mirror import TlsMirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        source = TlsMirror(site.archive.directory, site.cluster.directory)
        source.intercept = lambda handler: "Authorization" not in handler.headers and handler.send_content(401, b"")
        peer, machine = site.start_peer(), site.create_machine("bookworm")
        machine.use_tls_source(source, source.url)
        machine.write_file("etc/apt/auth.conf", f"machine {source.url} login user password secret\n", 0o600)
        machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
        machine.enable_peer(peer, source.url).require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            peer.kill_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", "pool/main/harmful_1_amd64.deb")
        if IS_CONTROL:
            wait_until(lambda: '"withdrawals"' in (peer.state_directory / "apt-overrides.json").read_text(), "withdrawal saved", 60)
        for node in site.cluster.nodes:
            node.kill_process()
        output = machine.run_script("apt-get --yes install harmful").output
        is_refused = 'withdrawn this file: "broken"' in output or IS_CONTROL and "withdrawn this file: broken" in output
        shutil.copy(site.archive.directory / "pool/main/harmful_1_amd64.deb", machine.root / "tmp/local copy.deb")
        is_refused &= "withdrawn this file" in machine.run_script("apt-get clean; apt-get --yes install './tmp/local copy.deb'").output
        machine.require_success("apt-get --yes install hello")
        source.requests.clear()
        machine.require_success("apt-get --yes remove hello")
        return is_refused and machine.get_installed_version("harmful") is None and len(source.requests) == 0, (
            f"withdrawn package refused: {is_refused}; {len(source.requests)} requests for a removal")


run_check(check_promise)
