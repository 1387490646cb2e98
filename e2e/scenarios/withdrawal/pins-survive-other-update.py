#!/usr/bin/env python3
"""holds-and-withdrawals.md, Upgrades: the other upgrades proceed, whatever other lists root updates.

The upgrade of `faulty` is withdrawn and pinned. Trigger: root updates private lists of another repository, with the settings in APT_CONFIG.
Expected, on apt 2.6 and apt 3: `apt-get upgrade` then upgrades `other`. The control passes the same file with --config-file.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site

SETTINGS = 'Dir::State::lists "/root/lists"; Dir::Etc::sourcelist "/root/vendor.list"; Dir::Cache::pkgcache ""; Dir::Cache::srcpkgcache "";\n'


def check_promise():
    with start_site() as site:
        site.archive.write_suite([("tool", "1", 10)], suite="vendor")
        site.publish_suite([(name, version, 10) for name in ("faulty", "other") for version in "12"])
        peer, errors = site.start_peer("--prefetch=off"), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        site.cluster.origin.run_command("withdraw", "pool/main/faulty_2_amd64.deb")
        for machine in machines:
            machine.write_file("root/apt.conf", SETTINGS)
            machine.write_file("root/vendor.list", f"deb {site.mirror.url} vendor main\n")
            machine.require_success("apt-get update && apt-get --yes install faulty=1 other=1 && apt-get update && mkdir -p /root/lists/partial"
                                    " && test -e /etc/apt/preferences.d/00-pkgswarm-withdrawals")
            machine.require_success("apt-get --config-file=/root/apt.conf update" if IS_CONTROL else "APT_CONFIG=/root/apt.conf apt-get update")
            result = machine.run_script("apt-get --yes upgrade")
            if (actual := (result.returncode, machine.get_installed_version("other"))) != (0, "2"):
                errors.append(f"{machine.release}: exit code and version of other: expected (0, '2'), actual {actual}")
        return not errors, "; ".join(errors) or "other is upgraded"


run_check(check_promise)
