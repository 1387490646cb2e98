#!/usr/bin/env python3
"""docs/guides/archives.md: one archive's peer never answers for another's.

Trigger: `apt enable` and `join` name the gateway, the state directory, the swarm or the URL of another archive.
Then the two peers restart with each other's gateway address, after a publish that only they have.
Expected: each command is refused and changes nothing, and apt takes each archive's lists from its mirror. The control omits both.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.twoarchives import start_two_archives


def check_promise():
    with start_two_archives() as archives:
        machine, (distribution, company), failures = archives.create_machine("trixie"), archives.members, []
        read_files = lambda: machine.require_success("find /etc/apt /etc/pkgswarm -type f -exec sha256sum {} + | sort")
        previous_files = read_files()
        for arguments in [] if IS_CONTROL else [
            f"apt enable --name company --gateway {distribution.peer.http_address}",
            f"apt enable --gateway {company.peer.http_address}",
            "apt enable --name company --state-directory /var/lib/pkgswarm-peer",
            f"apt enable --name company --archive-url {distribution.url}",
            f"apt enable --name third --gateway 127.0.0.1:1 --archive-url {company.url}",
            f"join {company.cluster.origin.url} --name third",
            f"join {company.cluster.origin.url}",
            f"join {distribution.cluster.origin.url} --name company",
            f"join {distribution.cluster.origin.url} --name ../peer",
            "leave --name third",
            "leave --name company",  # Its peer runs without systemd.
        ]:
            if not machine.run_script(f"echo yes | pkgswarm {arguments}").returncode or read_files() != previous_files:
                failures.append(f"{arguments!r} is accepted or changes a file")
        if not IS_CONTROL:
            for member, other in archives.members, archives.members[::-1]:
                member.peer.stop_process()
            for member, other in archives.members, archives.members[::-1]:
                member.peer.start_process("--http-listen", other.peer.http_address)
            archives.publish_version(2, synchronizes_mirror=False)
        machine.require_success("apt-get update --error-on=any && apt-get install --yes hello tool")
        if (versions := [machine.get_installed_version(name) for name in ("hello", "tool")]) != ["1", "1"]:
            failures.append(f"versions: expected those of the mirror, actual {versions}")
        return not failures, "; ".join(failures) or "no peer answered for the other archive"


run_check(check_promise)
