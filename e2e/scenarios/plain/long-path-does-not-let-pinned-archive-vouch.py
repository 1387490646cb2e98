#!/usr/bin/env python3
"""A file on the command line is a source that vouches for no plain form (DEL14, P6; apt.md, "Plain packages").

A third-party archive with pkgswarm is pinned to -1. It lists alpha 2 with the genuine hash, and maps that to a forged plain form.
Trigger: root installs the genuine file by a path of 300 characters. apt truncates CommandLine::AsString before ".deb".
Expected: as with stock apt, dpkg gets the genuine content. The control has a short path.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check
from lib.forgery import VERSION_PATH, substitute_delta
from lib.plain import hash_plain_form, start_plain_site
from lib.site import RELEASES


def check_promise():
    with start_plain_site() as site:
        real = site.new_packages[0]
        forged = substitute_delta(site, real)
        site.publish_packages(site.new_packages, edit_list=lambda text: text.replace(hash_plain_form(real), hash_plain_form(forged)))
        directory, results = "tmp" if IS_CONTROL else f"tmp/{'a' * 140}/{'b' * 140}", {}
        for release in RELEASES:
            for name, machine in ("stock", site.create_installed_machine(release)), ("pkgswarm", site.create_swarm_machine(release)[0]):
                machine.write_file("etc/apt/preferences.d/third-party", 'Package: *\nPin: origin "127.0.0.2"\nPin-Priority: -1\n')
                (machine.root / directory).mkdir(parents=True, exist_ok=True)
                shutil.copy(real.file_path, machine.root / directory)
                machine.require_success(f"apt-get update --error-on=any && apt --yes install /{directory}/{real.file_path.name}")
                results[release, name] = (machine.root / VERSION_PATH).read_bytes()
        return set(results.values()) == {b"2"}, f"{VERSION_PATH}: expected b'2', actual {results}"


run_check(check_promise)
