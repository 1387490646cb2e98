#!/usr/bin/env python3
"""The peer's release file is preferred only if it verifies with the source's keyring, also after a redirect.

Trigger: the archive has only a detached signature, and the source has signed-by. The host in its mirror list redirects Release to another mirror.
The swarm has a later release, signed with another key of trusted.gpg.d.
Expected, on apt 2.6 and apt 3: the update exits 0, and the candidate is the mirror's. The control has no redirect.
"""
from lib import IS_CONTROL

import shutil

from lib.archive import SignedArchive, SigningKey
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        other_directory = site.cluster.directory / "other"
        other_directory.mkdir()
        genuine = SignedArchive(other_directory / "archive", SigningKey(other_directory))
        genuine.release_time = site.archive.release_time - 600
        genuine.write_suite([("hello", "1", 20_000)], is_detached=True)
        site.publish_suite([("hello", "9", 20_000)], is_detached=True)
        target_mirror = Mirror(genuine.directory, host="127.0.0.4")

        def redirect_release(handler):
            return not IS_CONTROL and handler.path.endswith("/Release") and handler.send_content(
                302, b"", {"Location": target_mirror.url + handler.path})

        redirector, peer = Mirror(genuine.directory, intercept=redirect_release, host="127.0.0.5"), site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            shutil.copy(genuine.key.keyring_path, machine.root / "etc/apt/genuine.gpg")
            machine.write_file("etc/apt/mirrors.list", f"{redirector.url}\n")
            machine.write_file("etc/apt/sources.list", "deb [signed-by=/etc/apt/genuine.gpg] mirror+file:/etc/apt/mirrors.list stable main\n")
            machine.require_success("apt-get update --error-on=any")
        genuine.write_suite([("hello", "2", 20_000)], is_detached=True)
        results = {}
        for release, machine in machines.items():
            result = machine.enable_peer(peer, f"{redirector.url} --archive-url {target_mirror.url}").run_script("apt-get update --error-on=any")
            print(result.output)
            results[release] = result.returncode, machine.get_candidate("hello")
        return set(results.values()) == {(0, "2")}, f"exit code and candidate: expected (0, '2'), actual {results}"


run_check(check_promise)
