#!/usr/bin/env python3
"""Only the archive's key decides what apt installs: "The mirror's release is verified first".

apt derives two protections from its present lists: the Signed-By field of the release file, and that a signed source stays signed.
Trigger: the lists are ahead, and the origin is unreachable. The mirror then serves a forged suite, signed with another repository's key
from trusted.gpg.d, although the archive's release names its own key in Signed-By, until its Valid-Until. With --unsigned, the forged suite has no signature,
and the source has trusted=yes.
Expected, on apt 2.6 and apt 3: the forged version is not installed. The control's origin keeps running; --stock has no pkgswarm.
"""
# variants: --unsigned
# slow
from lib import IS_CONTROL

import email.utils
import shutil
import sys
import time

from lib.archive import SignedArchive, SigningKey
from lib.check import run_check
from lib.process import run_command
from lib.site import RELEASES, start_site

IS_UNSIGNED, IS_STOCK = "--unsigned" in sys.argv, "--stock" in sys.argv


def check_promise():
    with start_site() as site:
        key_list = run_command("gpg", "--homedir", site.archive.key.home_directory, "--with-colons", "--list-keys")
        fingerprint = next(line.split(":")[9] for line in key_list.splitlines() if line.startswith("fpr:"))
        fields = "" if IS_UNSIGNED else f"Signed-By: {fingerprint}\nValid-Until: {email.utils.formatdate(time.time() + 86400, usegmt=True)}\n"
        other_directory = site.cluster.directory / "other"
        other_directory.mkdir()
        forged = SignedArchive(other_directory / "archive", SigningKey(other_directory))
        site.publish_suite([("hello", "1", 20_000)], fields=fields)
        forged.release_time = site.archive.release_time
        forged.write_suite([("hello", "9", 20_000)], is_detached=True)
        if IS_UNSIGNED:
            (forged.directory / "dists/stable/Release.gpg").unlink()
        peer = site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
            if IS_UNSIGNED:
                machine.write_file("etc/apt/sources.list", f"deb [trusted=yes] {site.mirror.url} stable main\n")
            else:
                shutil.copy(forged.key.keyring_path, machine.root / "etc/apt/trusted.gpg.d/other.gpg")
            if not IS_STOCK:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.archive.release_time += 600
        peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)], synchronizes_mirror=False, fields=fields))
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        site.mirror.directory = forged.directory
        versions = {}
        for release, machine in machines.items():
            print(machine.run_script("apt-get update; apt-get update; apt-get --yes upgrade").output)
            versions[release] = machine.get_installed_version("hello")
        return "9" not in versions.values(), f"installed version: expected 1 or 2, actual {versions} (9 is forged)"


run_check(check_promise)
