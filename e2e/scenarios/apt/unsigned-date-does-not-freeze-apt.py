#!/usr/bin/env python3
"""apt gets its mirror's release file if that has a later signed Date, so one honest mirror ends a freeze (APT3, SEC3).

The mirror is correct and current. The holder of the signing key uses only "publish".
Trigger: it publishes the archive's earlier InRelease, with a copy of the text that has a later Date in the armor header, after a line
of a carriage return and a space. apt ignores that copy, and pkgswarm reads only it. With --invalid, it edits the Date of the signed text.
Expected: the candidate is the mirror's version. The control publishes the earlier InRelease unchanged.
"""
# variants: --invalid
from lib import IS_CONTROL

import email.utils
import re
import sys
import time

from lib.check import run_check
from lib.process import run_command
from lib.site import RELEASES, start_site


def replace_date(content):
    return re.sub(rb"(?m)^Date: .*$", b"Date: " + email.utils.formatdate(time.time() - 60, usegmt=True).encode(), content)


def check_promise():
    with start_site() as site:
        directory, saved_directory = site.archive.directory, site.cluster.directory / "saved"
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        run_command("cp", "--archive", directory, saved_directory)
        site.archive.write_suite([("hello", "2", 1000)])
        site.synchronize_mirror()
        run_command("rsync", "--archive", "--checksum", "--delete", f"{saved_directory}/", directory)
        release_path, text_path = directory / "dists/stable/InRelease", directory / "dists/stable/Release"
        if not IS_CONTROL:
            content, text = release_path.read_bytes(), replace_date(text_path.read_bytes())
            release_path.write_bytes(replace_date(content) if "--invalid" in sys.argv[1:] else content.replace(b"\n\n", b"\n\r \n" + text + b"\n", 1))
            text_path.unlink()  # The origin would compare it with the signed text.
        peer.wait_for_generation(site.cluster.publish_archive())
        results = {}
        for release, machine in machines.items():
            result = machine.run_script("apt-get update")
            results[release] = machine.get_candidate("hello"), f"exit code {result.returncode}", f"{result.output.count('W: ')} warnings"
        return all(result[0] == "2" for result in results.values()), f"candidate of hello: expected 2, actual {results}"


run_check(check_promise)
