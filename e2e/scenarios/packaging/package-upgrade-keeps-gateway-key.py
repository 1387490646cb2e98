#!/usr/bin/env python3
"""A local user cannot end a hold or a withdrawal of an apt that has reached its gateway (security.md, "Local user"; HW13).

A container has the pkgswarm package, uses its host's gateway, and has recorded that gateway's key, a hold and a withdrawal.
Trigger: the host's peer is stopped, and a process without any key listens on its port. The container's pkgswarm package is
upgraded, as by unattended-upgrades. Nobody runs `pkgswarm apt enable`, but postinst does.
Expected: apt keeps the key, installs no withdrawn package, and shows the held version. The control has the process, but no upgrade.
"""
from lib import IS_CONTROL

import json
import types

from lib.check import run_check, wait_until
from lib.disk import detach_mount
from lib.mirror import Mirror
from lib.network import split_address
from lib.packaging import DebianRoot, Release
from lib.site import start_site

OVERRIDES_PATH = "-/apt-overrides.json"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000), ("harmful", "1", 1000)])
        peer, machine = site.start_peer(), site.create_machine("bookworm")
        detach_mount(machine.root / "usr/bin/pkgswarm")
        old_path, new_path = (DebianRoot.add_package(types.SimpleNamespace(directory=machine.root), Release(version, "PKGSWARM_BINARY", ""))
                              for version in ("9.0.0", "9.0.1"))
        machine.require_success(f"dpkg --install {old_path} && pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}"
                                " && apt-get update")
        overrides = {**json.loads(peer.fetch_file(OVERRIDES_PATH)), "current": True}
        peer.run_command("hold")
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        wait_until(lambda: json.loads(peer.fetch_file(OVERRIDES_PATH)).get("withdrawals"), "the peer has the withdrawal")
        machine.require_success("apt-get update --error-on=any")
        copy_path = machine.root / "etc/apt/pkgswarm-methods/apt-overrides.json"
        assert "gateway_key" in copy_path.read_text()
        peer.kill_process()
        site.archive.write_suite([("hello", "2", 1000), ("harmful", "1", 1000)])
        site.synchronize_mirror()
        host, port = split_address(peer.http_address)
        Mirror(host=host, port=port,
               intercept=lambda handler: handler.archive_path == OVERRIDES_PATH and handler.send_content(200, json.dumps(overrides).encode()))
        if not IS_CONTROL:
            machine.require_success(f"dpkg --install {new_path}")
        machine.run_script("apt-get update; apt-get --yes install harmful")
        actual = machine.get_candidate("hello"), machine.get_installed_version("harmful"), "gateway_key" in copy_path.read_text()
        return actual == ("1", None, True), f"candidate of hello, version of the withdrawn package, key recorded: expected ('1', None, True), actual {actual}"


run_check(check_promise)
