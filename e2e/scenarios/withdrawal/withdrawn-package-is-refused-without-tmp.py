#!/usr/bin/env python3
"""While the peer is stopped, apt asks the servers for withdrawals before an installation.

Trigger: the peer stops, and a package is then withdrawn. The origin and the mirror answer. /tmp is (1) a full tmpfs
or (2) read-only, with TMPDIR=/var/tmp. Stock apt installs packages in both states.
With --no-trackers, the trackers stop too, so that only apt's methods can fetch the withdrawal.
Expected: apt refuses the package. In the control, /tmp is writable.
"""
# variants: --no-trackers

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import start_site

TMP_OPTIONS = {"writable": "mode=1777"} if IS_CONTROL else {"full": "mode=1777,size=64k", "read-only": "mode=1777,ro"}


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        peer = site.start_peer()
        machines = {name: site.create_machine("trixie").enable_peer(peer) for name in TMP_OPTIONS}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", "pool/main/harmful_1_amd64.deb")
        if "--no-trackers" in sys.argv:
            for tracker in site.cluster.trackers:
                tracker.kill_process()
        installed_names = []
        for name, machine in machines.items():
            site.mount_file_system(machine.root / "tmp", "-t", "tmpfs", "-o", TMP_OPTIONS[name], "tmpfs")
            if name == "full":
                machine.run_script("cat /usr/bin/dpkg >/tmp/other-program")
            machine.require_success("TMPDIR=/var/tmp apt-get --yes install hello")
            machine.run_script("TMPDIR=/var/tmp apt-get --yes install harmful")
            if machine.get_installed_version("harmful"):
                installed_names.append(name)
        return not installed_names, f"apt installed the withdrawn package in {len(installed_names)} of {len(machines)} states of /tmp: {installed_names}"


run_check(check_promise)
