#!/usr/bin/env python3
"""docs/guides/archives.md: upgrading, reconfiguring, or removing and installing the package keeps apt's archives as they were.

Trigger: a machine has a named archive, first alone and then beside the default one, which then gets a named source.
The package goes through each step, and is purged.
Expected: apt's settings are unchanged after each step, and `leave` and the purge delete the named archive. The control omits the steps.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.packaging import DebianRoot


def check_promise():
    with start_cluster(has_mirror=True, tracker_count=1) as cluster, start_cluster(has_mirror=True, tracker_count=1, name="company") as company:
        company.publish_suite([("tool", "1", 1000)])
        with DebianRoot(cluster.directory) as root:
            def run_shell(script):
                result = root.run_shell(script)
                assert not result.returncode, f"{script!r}: {result.stderr[-600:]}"
                return result.stdout

            root.configure_swarm(cluster)
            installation, join = f"dpkg --install {root.add_package()}", f"echo yes | pkgswarm join {company.origin.url} --name company"
            root.add_source(company)
            run_shell(f"{installation}; {join}")
            read_settings, failures = "cat /etc/apt/apt.conf.d/00-pkgswarm", []
            for change in "true", "pkgswarm apt enable", f"pkgswarm apt enable --archive-url {cluster.mirror.url}":
                expected = run_shell(f"{change} >&2; {read_settings}")
                assert "--archive-url" not in change or f'Named-URLs "{cluster.mirror.url}' in expected, expected
                for step in [] if IS_CONTROL else [installation, "dpkg-reconfigure pkgswarm", f"dpkg --remove pkgswarm; test ! -e /etc/apt/pkgswarm-methods; {installation}"]:
                    if run_shell(f"({step}) >&2; {read_settings}") != expected:
                        failures.append(f"after {change!r}, {step!r} changes apt's settings")
            remaining = run_shell(f"pkgswarm leave --name company >&2; {read_settings}; ls /etc/pkgswarm/archives")
            if "company" in remaining or "pkgswarm::Gateway" not in remaining:
                failures.append("leave does not remove exactly the named archive")
            if paths := run_shell(f"({join}; mkdir -p /var/lib/pkgswarm-archives/company; dpkg --purge pkgswarm) >&2; find /etc /var/lib -name company"):
                failures.append(f"the purge leaves {paths.split()}")
            return not failures, "; ".join(failures) or "each step kept the archives"


run_check(check_promise)
