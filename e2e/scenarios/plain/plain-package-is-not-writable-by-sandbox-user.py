#!/usr/bin/env python3
"""apt's sandbox user cannot change a package that apt has accepted (P6; "Only the archive's OpenPGP key decides what apt installs").

Stock apt gives each verified download to root, and moves it to a directory of root.
Trigger: after the download and pkgswarm's hook, a process of _apt tries to overwrite each downloaded package with an unsigned one.
Expected: dpkg installs the archive's files. The control's archive has no Plain-Hashes, so apt gets the published files.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, wait_until
from lib.plain import build_application, start_plain_site
from lib.site import RELEASES

VERSION_PATH = "usr/lib/alpha/version"
WAITING_HOOK = 'DPkg::Pre-Install-Pkgs:: "cat >/paths; touch /waiting; while [ -e /waiting ]; do sleep 0.05; done";\n'


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, lists_hashes=not IS_CONTROL)
        (directory := site.cluster.directory / "unsigned").mkdir()
        unsigned, results = build_application(directory, "alpha", "2", {VERSION_PATH: b"unsigned"}), {}
        for release in RELEASES:
            machine, _ = site.create_swarm_machine(release, keeps_downloads=True)
            shutil.copy(unsigned.file_path, machine.root / "tmp/unsigned.deb")
            machine.write_file("etc/apt/apt.conf.d/95wait", WAITING_HOOK)
            process = machine.start_script("apt --yes upgrade")
            wait_until((machine.root / "waiting").exists, "apt has downloaded the packages", 60)
            machine.run_script('setpriv --reuid=_apt --regid=nogroup --clear-groups cp /tmp/unsigned.deb "$(grep alpha /paths)"')
            (machine.root / "waiting").unlink()
            process.communicate(timeout=60)
            results[release] = (machine.root / VERSION_PATH).read_bytes()
        return set(results.values()) == {b"2"}, f"{VERSION_PATH}: expected b'2', actual {results}"


run_check(check_promise)
