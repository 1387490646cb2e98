#!/usr/bin/env python3
"""While the peer is stopped, apt refuses a file whose withdrawal the machine has missed.

Trigger: the peer stops, and a package is then withdrawn. apt's only source has become a local copy of the archive.
With --partial, apt downloads from its mirror into a working directory named "partial", with and without a low ulimit.
With --full-tmp, an unprivileged user downloads from the mirror under a low ulimit, while /tmp is full.
Expected: apt refuses the package, and delivers another. The control withdraws nothing, and apt delivers both.
"""
# variants: --partial --full-tmp

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

LOW_LIMIT = "ulimit -v 1000000;"
COMMANDS = {
    "--local": ["cd /work; apt-get download", "apt-get --yes install"],
    "--partial": ["cd /work/partial; apt-get download", f"{LOW_LIMIT} cd /work/partial; apt-get download"],
    "--full-tmp": [f"{LOW_LIMIT} cd /work; setpriv --reuid 1000 --regid 1000 --clear-groups apt-get download"],
}
VARIANT = next((flag for flag in sys.argv if flag in COMMANDS), "--local")


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            if VARIANT == "--local":
                site.mount_file_system(machine.root / "srv", "--bind", site.mirror.directory)
                machine.write_file("etc/apt/sources.list", "deb copy:/srv stable main\n")
            machine.require_success("apt-get update --error-on=any && mkdir -m 777 /work /work/partial")
            if VARIANT == "--full-tmp":
                site.mount_file_system(machine.root / "tmp", "-t", "tmpfs", "-o", "mode=1777,size=64k", "tmpfs")
                machine.run_script("cat /usr/bin/dpkg >/tmp/other-program")
        peer.kill_process()
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        mismatches = []
        for machine in machines:
            for command in COMMANDS[VARIANT]:
                machine.require_success(f"rm -f /work/*.deb /work/partial/*; {command} hello")
                result = machine.run_script(f"{command} harmful")
                if (result.returncode, "withdrawn" in result.output) != ((0, False) if IS_CONTROL else (100, True)):
                    mismatches.append(f"{machine.release}: {command!r} exits {result.returncode}")
        return not mismatches, f"unexpected results: {mismatches}"


run_check(check_promise)
