#!/usr/bin/env python3
"""`serve` reports a package that it omits, does not wait for it again, and adds it when the upstream has it (SRV3, SRV4).

Trigger: the upstream lacks the package "absent" of its first two releases, and has a Filename with a leading slash. The keyring is a keybox.
Expected: both releases are published, `doctor` names the package, and a joined machine gets "hello" from the swarm. Once the upstream
has "absent", the swarm has it too, and the warning ends. The control's upstream is complete.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

ABSENT_PATH = "pool/main/absent_1_amd64.deb"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        if not IS_CONTROL:
            site.upstream.intercept = lambda handler: handler.archive_path == ABSENT_PATH and handler.send_content(404, b"")
        keyring_path = site.key.keyring_path if IS_CONTROL else shutil.copy(site.key.home_directory / "pubring.kbx", cluster.directory)
        for version in "1", "2":
            index = site.archive.write_package("absent", "1", 3000)
            index += site.archive.write_package("hello", version, 3000).replace("Filename: ", "Filename: " if IS_CONTROL else "Filename: /")
            site.archive.write_suite([], indexes={"main/binary-amd64/Packages": index.encode()})
            if not site.serve.is_running:
                site.serve.start_process("--keyring", keyring_path)
            site.wait_for_release()
        wait_until(lambda: site.serve.get_status()["publish_total"] >= 2 and site.get_status()["release_time_by_suite"], "the publish ends")
        is_reported = ABSENT_PATH in site.serve.try_command("doctor").stdout
        machine = site.create_machine("machine")
        site.join_machine(machine)
        machine.update_lists().check_returncode()
        site.upstream.intercept = lambda handler: "hello" in handler.archive_path and handler.send_content(503, b"")
        download = machine.run_program("apt-get", "download", "hello", cwd=machine.directory)
        wait_until(lambda: site.serve.fetch_response(ABSENT_PATH)[0] == 200 and not site.get_status().get("omissions"), "the package is added", 60)
        expected, actual = (not IS_CONTROL, 0), (is_reported, download.returncode)
        return actual == expected, f"doctor names the package, exit code of apt: expected {expected}, actual {actual}"


run_check(check_promise)
