#!/usr/bin/env python3
"""The Signed-By field of the archive's release file still applies after pkgswarm has deleted the suite's lists.

Trigger: "apt disable" deletes lists that are ahead. With --held, a hold deletes later lists while the peer is stopped, and then ends.
The mirror then serves a forged suite, signed with another key of trusted.gpg.d, and afterward the genuine one.
With --unsigned, the source has trusted=yes, the release file has no Signed-By, and the forged suite has no signature.
--held-unsigned combines both.
Expected, on apt 2.6 and apt 3: the forged version is no candidate, and the genuine one is. The control deletes no lists.
"""
# variants: --held --unsigned --held-unsigned
from lib import IS_CONTROL

import email.utils
import shutil
import sys
import time

from lib.archive import SignedArchive, SigningKey
from lib.check import run_check
from lib.process import run_command
from lib.site import RELEASES, start_site

IS_HELD, IS_UNSIGNED = (bool({flag, "--held-unsigned"} & set(sys.argv)) for flag in ("--held", "--unsigned"))


def check_promise():
    with start_site() as site:
        key_list = run_command("gpg", "--homedir", site.archive.key.home_directory, "--with-colons", "--list-keys")
        fingerprint = next(line.split(":")[9] for line in key_list.splitlines() if line.startswith("fpr:"))
        fields = "" if IS_UNSIGNED else f"Signed-By: {fingerprint}\nValid-Until: {email.utils.formatdate(time.time() + 86400, usegmt=True)}\n"
        site.publish_suite([("hello", "1", 20_000)], fields=fields)
        peer = site.start_peer()
        if IS_HELD:
            upstream = SignedArchive(site.mirror.directory, site.archive.key)
            upstream.release_time = site.archive.release_time
            upstream.write_suite([("hello", "2", 20_000)], fields=fields)
        else:
            peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)], synchronizes_mirror=False, fields=fields))
        other_directory = site.cluster.directory / "other"
        other_directory.mkdir()
        forged = SignedArchive(other_directory / "archive", SigningKey(other_directory))
        forged.release_time = site.archive.release_time + 60
        forged.write_suite([("hello", "9", 20_000)])
        if IS_UNSIGNED:
            (forged.directory / "dists/stable/InRelease").unlink()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            shutil.copy(forged.key.keyring_path, machine.root / "etc/apt/trusted.gpg.d/other.gpg")
            if IS_UNSIGNED:
                machine.write_file("etc/apt/sources.list", f"deb [trusted=yes] {site.mirror.url} stable main\n")
            machine.require_success("apt-get update --error-on=any")
            assert machine.get_candidate("hello") == "2", "apt lacks the later lists"
        if not IS_CONTROL:
            if IS_HELD:
                peer.run_command("hold")
                peer.stop_process()
            for machine in machines:
                print(machine.run_script("apt-get update" if IS_HELD else "pkgswarm apt disable").output)
                assert machine.get_candidate("hello") is None, "the lists are not deleted"
            if IS_HELD:
                peer.start_process()
                peer.run_command("unhold")
        candidates = []
        for site.mirror.directory in forged.directory, site.mirror.directory:
            for machine in machines:
                # apt would resume the rejected file, because this mirror ignores If-Range.
                print(machine.run_script("rm -f /var/lib/apt/lists/partial/*; apt-get update").output)
            candidates.append({machine.get_candidate("hello") for machine in machines})
        expected = "2" if IS_HELD or IS_CONTROL else "1"
        return "9" not in candidates[0] and candidates[1] == {expected}, (
            f"candidates with the forged and the genuine mirror: expected not 9 and {expected}, actual {candidates}")


run_check(check_promise)
