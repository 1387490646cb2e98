#!/usr/bin/env python3
"""apt fails a file that was withdrawn while the peer was stopped.

Trigger: apt's mirror has not synchronized since the withdrawal, and the origin is down.
With every server current: --container has no state directory, --ulimit has too little address space for pkgswarm,
and --download-only only fills apt's cache. With --gateway-only, the directory is absent during `apt enable` too.
With --early-enable, the peer is also stopped during that command. --container-download only downloads in the container.
Expected: apt fails. The control is an ordinary installation with every server current.
"""
# variants: --container --ulimit --download-only --gateway-only --early-enable --container-download

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.process import run_command
from lib.site import start_site

VARIANT = "--control" if IS_CONTROL else [*sys.argv, "--lagging"][1]


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("trixie")
        if VARIANT == "--early-enable":
            peer.kill_process()
        if VARIANT in ("--gateway-only", "--early-enable"):
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
        else:
            machine.enable_peer(peer)
        if VARIANT == "--early-enable":
            peer.start_process(timeout_s=60)
        machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
        machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        if VARIANT == "--lagging":
            site.cluster.origin.kill_process()
        else:
            site.synchronize_mirror()
        if VARIANT.startswith("--container"):
            run_command("umount", machine.root / "var/lib/pkgswarm-peer")
        command = {"--ulimit": "ulimit -v 524288; apt-get", "--download-only": "apt-get --download-only",
                   "--container-download": "apt-get --download-only"}.get(VARIANT, "apt-get")
        result = machine.run_script(f"{command} --yes install harmful")
        assert result.returncode == 0 or "withdrawn" in result.output, result.output
        return result.returncode != 0, f"apt accepted the withdrawn package: {result.returncode == 0}"


run_check(check_promise)
