#!/usr/bin/env python3
"""P6: a hold affects only the held archive.

Trigger: the peer is on hold. Another repository, with its own Origin, has a Release file with an irregular line that apt accepts.
Expected, on apt 2.6 and apt 3: each update exits 0, and that repository's package has a candidate. The control has no hold.
"""
from lib import IS_CONTROL

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

IRREGULAR_LINES = {"comment": "# generated\n", "no-colon": "Description: first\nsecond line\n", "duplicate": "Components: main\n",
                   "carriage-return": "Description: text\r\r\n", "whitespace": "Description: text\n \n"}


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2000)])
        peer = site.start_peer()
        other = SignedArchive(site.cluster.directory / "other", site.archive.key)
        other_mirror = Mirror(other.directory, host="127.0.0.9")
        for name, lines in IRREGULAR_LINES.items():
            other.write_suite([(f"tool-{name}", "1", 1000)], suite=name)
            path = other.directory / f"dists/{name}/Release"
            path.write_bytes(path.read_bytes().replace(b"Origin: Test\n", b"Origin: Other\nLabel: Other\n")
                             .replace(b"Acquire-By-Hash", lines.encode() + b"Acquire-By-Hash"))
            (path.parent / "InRelease").unlink()
            other.key.sign_suite(other.directory, suite=name, is_detached=True)
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        if not IS_CONTROL:
            peer.run_command("hold")
        failures = []
        for release, machine in machines.items():
            machine.write_file("etc/apt/sources.list.d/other.list", "".join(f"deb {other_mirror.url} {name} main\n" for name in IRREGULAR_LINES))
            print(machine.run_script("apt-get update").output)
            failures += [(release, name) for name in IRREGULAR_LINES if machine.get_candidate(f"tool-{name}") != "1"]
        return not failures, f"repositories without a candidate: expected none, actual {failures}"


run_check(check_promise)
