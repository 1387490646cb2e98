#!/usr/bin/env python3
"""P6, and apt.md ("That process runs as _apt"): a later download stays in apt's sandbox after a plain installation.

Trigger: `apt install alpha` gets a plain package. Then `apt update` and unattended-upgrade run, with the peer stopped.
Expected: the socket that requests beta from the mirror belongs to _apt. The control installs alpha with apt-get's default, as a published file.
With --aborted, a later hook ends that installation before dpkg.
"""
# variants: --aborted
from lib import IS_CONTROL

import sys
from pathlib import Path

from lib.check import run_check
from lib.plain import start_plain_site
from lib.site import RELEASES


def get_socket_user_id(port):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return next(int(row[7]) for row in rows if int(row[1].split(":")[1], 16) == port)


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        user_ids = {}
        for release in RELEASES:
            machine, peer = site.create_swarm_machine(release, keeps_downloads=IS_CONTROL)
            machine.write_file("etc/apt/apt.conf.d/52origins", 'Unattended-Upgrade::Origins-Pattern { "archive=stable"; };\n')
            if "--aborted" in sys.argv:
                machine.require_success("touch /stop; ! apt-get --yes install alpha && rm /stop")
            else:
                machine.require_success("apt-get --yes install alpha")
            assert site.describe_forms(machine) == ["published" if IS_CONTROL else "plain"]
            peer.stop_process()

            def record_user_id(handler):
                if "beta_2" in handler.archive_path and "APT" in handler.headers["User-Agent"]:
                    user_ids[release] = get_socket_user_id(handler.client_address[1])

            site.mirror.intercept = record_user_id
            print(machine.require_success("apt-get update && unattended-upgrade; ls -ld /var/cache/apt/archives/partial"))
        assert len(user_ids) == 2, user_ids
        return 0 not in user_ids.values(), f"user ID of the download: expected that of _apt, actual {user_ids}"


run_check(check_promise)
