#!/usr/bin/env python3
"""P6: after `apt update`, an upgrade succeeds with pkgswarm if it does with stock apt.

Trigger: an origin without replicas publishes a generation that the mirror lacks, and is restored from the guide's three-file
backup. It answers requests for its state, and has no package. apt's lists are of that generation.
Expected, on apt 3: `apt-get update && apt-get upgrade` succeeds in one of two attempts, as stock apt does with the mirror's version.
The control restores the whole state directory.
"""
from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        machine = site.create_machine("trixie")
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
        peer, origin = site.start_peer(), site.cluster.origin
        machine.enable_peer(peer)
        site.publish_suite([("hello", "2", 20_000)])
        generation = site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False)
        peer.wait_for_generation(generation)
        machine.update_until_candidate("hello", "3")
        origin.stop_process()
        origin.restore_backup(origin.create_backup("backup", None if IS_CONTROL else BACKUP_FILE_NAMES))
        origin.start_process()
        origin.wait_for_status("generation", generation)
        for update_count in 1, 2:
            machine.require_success("apt-get update --error-on=any")
            if (result := machine.run_script("apt-get --yes upgrade", timeout_s=250)).returncode == 0:
                break
        return result.returncode == 0, (f"exit code {result.returncode} after {update_count} updates, "
                                        f"installed version {machine.get_installed_version('hello')}, {find_error(result.output)}")


run_check(check_promise)
