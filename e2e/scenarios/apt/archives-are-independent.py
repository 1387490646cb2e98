#!/usr/bin/env python3
"""docs/guides/archives.md: each archive has its own peer, hold and withdrawals, and disabling one leaves the other.

Trigger: a machine uses two archives on one host, whose suites have the same identity. In turn, each is held, loses its
peer, withdraws a package, and is disabled while both have lists that are ahead of the mirror.
Expected: each time, apt treats the other archive as before. The control only installs from both peers.
"""
# variants: --bookworm

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.twoarchives import start_two_archives


def check_promise():
    with start_two_archives() as archives:
        machine, failures, version = archives.create_machine("bookworm" if "--bookworm" in sys.argv else "trixie"), [], 1

        def expect_equal(subject, expected, actual):
            if actual != expected:
                failures.append(f"{subject}: expected {expected}, actual {actual}")

        def expect_upgrade(subject, expected_versions, members_with_peer):
            """Installs both packages. expected_versions maps their names to their versions."""
            previous_counts = [member.peer.get_status()["lifetime"]["package_bytes"] for member in members_with_peer]
            result = machine.run_script("apt-get update && apt-get install --yes hello tool")
            expect_equal(f"{subject}: error", "no error", find_error(result.output))
            expect_equal(f"{subject}: versions", expected_versions, {name: int(machine.get_installed_version(name) or 0) for name in expected_versions})
            for member, previous_count in zip(members_with_peer, previous_counts):
                wait_until(lambda: member.peer.get_status()["lifetime"]["package_bytes"] > previous_count, f"{subject}: the peer delivers {member.package_name}", 5)

        expect_upgrade("both peers", {"hello": 1, "tool": 1}, archives.members)
        for member, other in [] if IS_CONTROL else [archives.members, archives.members[::-1]]:
            name, other_name = member.package_name, other.package_name
            machine.require_success(f"pkgswarm hold {member.flag}")
            archives.publish_version(version + 1)
            expect_upgrade(f"{name} on hold", {name: version, other_name: version + 1}, [other])
            member.peer.kill_process()
            archives.publish_version(version + 2)
            expect_upgrade(f"{name} on hold without its peer", {name: version, other_name: version + 2}, [other])
            member.peer.start_process()
            machine.require_success(f"pkgswarm unhold {member.flag}")

            archives.publish_version(version := version + 3)
            path, = member.archive.directory.glob(f"pool/**/{name}_{version}_*.deb")
            member.cluster.origin.run_command("withdraw", "--reason", "broken", path.relative_to(member.archive.directory))
            machine.require_success(f"apt-get update && apt-get install --yes {other_name}")
            expect_equal(f"candidate of {name} during its withdrawal", machine.get_installed_version(name), machine.get_candidate(name))
            target = f"{name}={version}"
            for script in f"apt-get install --yes {target}", f"cd /tmp; apt-get download {target}", f"ulimit -v 1000000; apt-get install --yes {target}":
                expect_equal(f"withdrawal in {script!r}", True, "has withdrawn this file" in machine.run_script(script).output)

            archives.publish_version(version := version + 1, synchronizes_mirror=False)
            machine.require_success(f"apt-get update; pkgswarm apt disable {member.flag}")
            expect_equal(f"candidate of {other_name} after disabling {name}", str(version), machine.get_candidate(other_name))
            expect_equal(f"{name} is ahead after its archive is disabled", False, machine.get_candidate(name) == str(version))
            archives.publish_version(version := version + 1)
            delivered_count = member.peer.get_status()["lifetime"]["package_bytes"]
            expect_upgrade(f"{name} disabled", {name: version, other_name: version}, [other])
            expect_equal(f"bytes from the disabled peer of {name}", delivered_count, member.peer.get_status()["lifetime"]["package_bytes"])
            machine.require_success(f"pkgswarm apt enable {member.flag} --gateway {member.peer.http_address} --archive-url {member.url}")
        return not failures, "; ".join(failures) or "each archive behaved as if it were the only one"


run_check(check_promise)
