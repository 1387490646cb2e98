#!/usr/bin/env python3
"""apt fails a file that was withdrawn while the peer was stopped, if its mirror reports the withdrawal at once.

Trigger: the mirror needs the password in auth.conf, mode 600, the origin is down, and the command is `apt-get download`.
With --no-proc, every server answers without a password, and `apt-get install` runs in a chroot without /proc.
Expected: apt refuses the package. In the control, the mirror needs no password and /proc is mounted.
"""
# variants: --no-proc

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.process import run_command
from lib.site import start_site

LACKS_PROC = "--no-proc" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
        machine.write_file("etc/apt/auth.conf", f"machine {site.mirror.url} login user password secret\n", 0o600)
        machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        site.synchronize_mirror()
        if not LACKS_PROC:
            site.cluster.origin.kill_process()
        if LACKS_PROC and not IS_CONTROL:
            run_command("umount", machine.root / "proc")
        elif not IS_CONTROL:
            site.mirror.intercept = lambda handler: "Authorization" not in handler.headers and handler.send_content(401, b"")
        result = machine.run_script(f"cd /tmp && apt-get --yes {'install' if LACKS_PROC else 'download'} harmful")
        assert result.returncode == 0 or "withdrawn" in result.output, result.output
        return result.returncode != 0, f"apt accepted the withdrawn package: {result.returncode == 0}"


run_check(check_promise)
