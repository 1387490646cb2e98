#!/usr/bin/env python3
"""P6: under a low `ulimit`, apt installs a package that no hold and no withdrawal forbids.

Trigger: the peer is on hold at the generation that has the package. With --false-list, it is not on hold, and the mirror
lists the package as withdrawn, although the publisher has not withdrawn it.
Expected: the package is installed. The control has no limit.
"""
# variants: --false-list
# expected-failure: installed version: expected 1, actual None; .*ulimit -v
# expected-failure --false-list: installed version: expected 1, actual None; .*withdrawn this file
from lib import IS_CONTROL

import sys

from lib.archive import compute_hash
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        if "--false-list" in sys.argv:
            content_hash = compute_hash((site.mirror.directory / "pool/main/hello_1_amd64.deb").read_bytes())
            (site.mirror.directory / ".pkgswarm/withdrawn").write_text(f"{content_hash}\n")
        else:
            peer.run_command("hold")
        output = machine.run_script(f"{'' if IS_CONTROL else 'ulimit -v 500000; '}apt-get --yes install hello").output
        version = machine.get_installed_version("hello")
        return version == "1", f"installed version: expected 1, actual {version}; {[line for line in output.splitlines() if 'pkgswarm: ' in line][:1]}"


run_check(check_promise)
