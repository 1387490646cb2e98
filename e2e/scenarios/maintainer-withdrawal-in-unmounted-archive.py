#!/usr/bin/env python3
"""R1: a withdrawal reaches the archive that mirrors copy, or the command says that it needs a publish.

Trigger: the archive's directory is an empty mount point during the withdrawal.
Expected: a warning, and the next publish updates the archive's state. The control keeps the archive, and has no warning.
"""
from lib import IS_CONTROL
import shutil
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    swarm.start_servers()
    swarm.publish_archive([("a", "1", 5000)])
    archive_directory, disk_directory = swarm.archive_directory, swarm.directory / "disk"
    if not IS_CONTROL:
        archive_directory.rename(disk_directory)
        archive_directory.mkdir()
    result = swarm.origin.try_command("withdraw", "pool/a_1_all.deb")
    result.check_returncode()
    if not IS_CONTROL:
        shutil.move(archive_directory, swarm.directory / "mount-point")
        disk_directory.rename(archive_directory)
    has_warning = "only with the next publish" in result.stderr
    if has_warning:
        swarm.origin.run_command("publish", archive_directory)
    is_archived = bytes.fromhex(result.stdout.split()[1]) in (archive_directory / ".pkgswarm/state").read_bytes()
    return is_archived and has_warning != IS_CONTROL, f"the archive has the withdrawal: {is_archived}; {format_output(result)}"


run_scenario(check_promise)
