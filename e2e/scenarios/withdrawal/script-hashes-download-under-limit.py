#!/usr/bin/env python3
"""Under a low `ulimit`, a mere download refuses a withdrawn file whose index has no SHA-256 hash.

Trigger: the index has only SHA-512 hashes, and the peer has missed the withdrawal. With --file, the source is local.
With --mirror-list, it is a mirror list.
Expected, on apt 2.6 and apt 3: `apt-get download` leaves only the other package, intact. The control has no limit.
"""
# variants: --file --mirror-list
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

LIMIT = "" if IS_CONTROL else "ulimit -v 1000000; "


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)], algorithm="SHA512")
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            if "--file" in sys.argv:
                site.mount_file_system(machine.root / "mnt", "--bind", site.mirror.directory)
                machine.write_file("etc/apt/sources.list", "deb file:/mnt stable main\n")
            elif "--mirror-list" in sys.argv:
                machine.write_file("etc/apt/mirrors", f"{site.mirror.url}\n")
                machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors stable main\n")
            machine.require_success("apt-get update --error-on=any")
        peer.stop_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        content, actual = (site.mirror.directory / "pool/main/hello_1_amd64.deb").read_bytes(), {}
        for machine in machines:
            refusal, delivery = (machine.run_script(f"cd /tmp; {LIMIT}apt-get download {name}") for name in ("harmful", "hello"))
            files = {path.name: path.read_bytes() == content for path in (machine.root / "tmp").glob("*.deb*")}
            actual[machine.release] = ("withdrawn this file" in refusal.output, delivery.returncode, files)
        expected = (True, 0, {"hello_1_amd64.deb": True})
        return all(result == expected for result in actual.values()), f"refusal, exit code and files: expected {expected}, actual {actual}"


run_check(check_promise)
