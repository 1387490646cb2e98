#!/usr/bin/env python3
"""holds-and-withdrawals.md: only a package whose upgrade needs a withdrawn file stays; "the other upgrades proceed".

Trigger: version 2 of `n1` is withdrawn. Only the upgrade of `n3` needs it, and `n3` keeps `n0` back.
Expected, on apt 3: `apt-get upgrade` gives version 2 to n2, n4, n5 and n6. The control withdraws nothing, and pins that version instead.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import start_site

OLD_FIELDS = {"n0": "", "n1": "Depends: n0\n", "n2": "", "n3": "Depends: n0 (= 1), n1\n", "n4": "", "n5": "Depends: n4\n",
              "n6": "Depends: n2, n3, n4\n"}
NEW_FIELDS = {"n0": "", "n1": "Depends: n0 (>= 2)\n", "n2": "", "n3": "Depends: n0 (= 2), n1 (>= 2)\nBreaks: n6 (<< 2)\n",
              "n4": "Breaks: n6 (<< 2)\n", "n5": "Depends: n4 (>= 2)\n", "n6": "Depends: n2 (>= 2), n3, n4\n"}
EXPECTED_NAMES = ["n2", "n4", "n5", "n6"]


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 10, "amd64", fields) for name, fields in OLD_FIELDS.items()])
        machine = site.create_machine("trixie").enable_peer(site.start_peer())
        machine.require_success(f"apt-get update && apt-get --yes install {' '.join(OLD_FIELDS)}")
        site.publish_suite([(name, "2", 10, "amd64", fields) for name, fields in NEW_FIELDS.items()])
        if IS_CONTROL:
            machine.write_file("etc/apt/preferences", "Package: n1\nPin: version 2\nPin-Priority: -1\n")
        else:
            site.cluster.origin.run_command("withdraw", "pool/main/n1_2_amd64.deb")
        print(machine.require_success("apt-get update && apt-get --yes upgrade"))
        actual_names = [name for name in OLD_FIELDS if machine.get_installed_version(name) == "2"]
        return actual_names == EXPECTED_NAMES, f"upgraded packages: expected {EXPECTED_NAMES}, actual {actual_names}"


run_check(check_promise)
