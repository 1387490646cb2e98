#!/usr/bin/env python3
"""The peer's user cannot send control characters to root's terminal (security.md, "The gateway's key").

Trigger: the peer is stopped, its list of withdrawals has an escape sequence as a reason, and a low `ulimit` makes the scripts read that list.
Expected: apt refuses the package, and prints no escape character. The control's reason is printable.
"""
from lib import IS_CONTROL

from lib.archive import compute_hash
from lib.check import run_check
from lib.site import start_site

REASON = '"reason"' if IS_CONTROL else '"\x1b[2J"'


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        peer.stop_process()
        content_hash = compute_hash((site.archive.directory / "pool/main/hello_1_amd64.deb").read_bytes())
        (peer.state_directory / "apt-withdrawn").write_text(f"{content_hash} {REASON}\n")
        output = machine.run_script("ulimit -v 1000000; cd /tmp && apt-get download hello").output
        return "has withdrawn this file" in output and "\x1b" not in output, f"output: {output[-200:]!r}"


run_check(check_promise)
