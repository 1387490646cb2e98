#!/usr/bin/env python3
"""P6: no hook reads the file of another user as the configuration of apt.

Trigger: root runs `apt-get -c proxy.conf update` in /root, and the user nobody has written /tmp/proxy.conf, whose
Dir::Bin::dpkg names a script that records its user ID. With --environment, the command is `APT_CONFIG=proxy.conf apt-get update`.
Expected, on apt 2.6 and apt 3: the script never runs. The control runs the same command after `pkgswarm apt disable`.
"""
# variants: --environment
from lib import IS_CONTROL

import os
import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

NOBODY_ID = 65534
COMMAND = "APT_CONFIG=proxy.conf apt-get update" if "--environment" in sys.argv else "apt-get -c proxy.conf update"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 10)])
        peer, user_ids = site.start_peer(), {}
        for release in RELEASES:
            machine = site.create_machine(release).enable_peer(peer)
            if IS_CONTROL:
                machine.require_success("pkgswarm apt disable")
            machine.write_file("root/proxy.conf", 'Acquire::Retries "1";\n')
            machine.write_file("tmp/proxy.conf", 'Dir::Bin::dpkg "/tmp/record-user";\n')
            machine.write_file("tmp/record-user", '#!/bin/sh\nid -u >/tmp/user-id\nexec /usr/bin/dpkg "$@"\n', 0o755)
            for name in ("proxy.conf", "record-user"):
                os.chown(machine.root / "tmp" / name, NOBODY_ID, NOBODY_ID)
            print(machine.require_success(f"cd /root && {COMMAND}"))
            if (machine.root / "tmp/user-id").exists():
                user_ids[release] = int((machine.root / "tmp/user-id").read_text())
        return not user_ids, f"user ID with which nobody's script ran: expected no run, actual {user_ids}"


run_check(check_promise)
