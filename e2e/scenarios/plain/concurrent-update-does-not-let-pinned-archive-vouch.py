#!/usr/bin/env python3
"""A plain form needs every source that offers the version to the running apt (DEL14, P6).

A machine takes alpha from its distribution. A third-party archive with pkgswarm is first in its sources and is pinned to -1.
That archive lists the distribution's alpha 2 with the same hash, and maps that hash to the plain form of a forged package.
Trigger: `apt upgrade` waits at its prompt for alpha 2. The distribution replaces that version with 3, and `apt-get update` runs,
as apt-daily.timer does. The user then confirms.
Expected: as with stock apt, dpkg gets the distribution's alpha 2. The control runs no update during the prompt.
"""
from lib import IS_CONTROL

import os
import shutil
import time

from lib.check import run_check, wait_until
from lib.forgery import VERSION_PATH, create_distribution, substitute_delta
from lib.package import write_archive
from lib.plain import build_application, hash_plain_form, start_plain_site
from lib.site import RELEASES


def write_distribution(mirror, key, packages):
    write_archive(mirror.directory, packages)
    key.sign_suite(mirror.directory)
    os.utime(mirror.directory / "dists/stable/InRelease", (time.time() + 60,) * 2)


def check_promise():
    with start_plain_site() as site:
        real = site.new_packages[0]
        forged = substitute_delta(site, real)
        site.publish_packages(site.new_packages, edit_list=lambda text: text.replace(hash_plain_form(real), hash_plain_form(forged)))
        mirror, key = create_distribution(site, site.new_packages)
        machines, processes = {}, []
        for release in RELEASES:
            machines[release, "stock"], machines[release, "pkgswarm"] = site.create_installed_machine(release), site.create_swarm_machine(release)[0]
        for machine in machines.values():
            shutil.move(machine.root / "etc/apt/trusted.gpg.d/test.gpg", machine.root / "etc/apt/third-party.gpg")
            shutil.copy(key.keyring_path, machine.root / "etc/apt/distribution.gpg")
            machine.write_file("etc/apt/sources.list", f"deb [signed-by=/etc/apt/third-party.gpg] {site.mirror.url} stable main\n"
                                                       f"deb [signed-by=/etc/apt/distribution.gpg] {mirror.url} stable main\n")
            machine.write_file("etc/apt/preferences.d/third-party", 'Package: *\nPin: origin "127.0.0.2"\nPin-Priority: -1\n')
            machine.require_success("apt-get update --error-on=any")
            processes.append(machine.start_script("{ until [ -e /confirmed ]; do sleep 0.1; done; echo y; } | apt upgrade >/output 2>&1"))
            wait_until(lambda: "[Y/n]" in (machine.root / "output").read_text(), "apt shows its prompt", 60)
        write_distribution(mirror, key, [build_application(site.cluster.directory, "alpha", "3"), site.new_packages[1]])
        for machine, process in zip(machines.values(), processes):
            if not IS_CONTROL:
                machine.require_success("apt-get update --error-on=any")
                assert machine.get_candidate("alpha") == "3"
            (machine.root / "confirmed").touch()
            process.communicate(timeout=100)
            assert process.returncode == 0, (machine.root / "output").read_text()
        assert {machine.get_installed_version("alpha") for machine in machines.values()} == {"2"}
        results = {name: (machine.root / VERSION_PATH).read_bytes() for name, machine in machines.items()}
        return set(results.values()) == {b"2"}, f"{VERSION_PATH}: expected b'2', actual {results}"


run_check(check_promise)
