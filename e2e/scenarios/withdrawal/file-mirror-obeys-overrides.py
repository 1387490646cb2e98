#!/usr/bin/env python3
"""A hold and a withdrawal apply to every mirror of the archive.

Trigger: the machine's mirror list has an http mirror, and then a local copy as a `file:` entry. The peer is on hold
and stopped, and apt has no lists.
Expected: `apt-get update` fails or shows the held generation.
With --withdrawal, the peer runs and knows a withdrawal, and `apt-get download` must not deliver that package.
--control leaves out the `file:` entry.
"""

# variants: --withdrawal

from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.site import start_site

PACKAGE_PATH = "pool/main/hello_1_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, machine = site.start_peer(), site.create_machine("trixie")
        site.mount_file_system(machine.root / "srv", "--bind", site.mirror.directory)
        machine.write_file("etc/apt/mirrors", f"{site.mirror.url}\tpriority:1\n" + ("" if IS_CONTROL else "file:/srv\tpriority:2\n"))
        machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors stable main\n")
        machine.enable_peer(peer)
        if "--withdrawal" in sys.argv:
            machine.require_success("apt-get update --error-on=any")
            site.cluster.origin.run_command("withdraw", "--reason=test", PACKAGE_PATH)
            wait_until(lambda: "withdrawals" in (peer.state_directory / "apt-overrides.json").read_text(), "withdrawal saved", 30)
            result = machine.run_script("cd /tmp && apt-get download hello")
            names = [path.name for path in (machine.root / "tmp").glob("*.deb")]
            return not names, f"apt-get download exited {result.returncode}; withdrawn files delivered: {names}"
        peer.run_command("hold")
        peer.kill_process()
        site.publish_suite([("hello", "2", 1000)])
        result, version = machine.run_script("apt-get update --error-on=any"), machine.get_candidate("hello")
        return version != "2", f"apt-get update exited {result.returncode}; candidate on hold: expected 1 or None, actual {version}"


run_check(check_promise)
