#!/usr/bin/env python3
"""Nothing deletes what it does not own: `leave` and a purge keep the operator's snapshot of an export.

Trigger: the operator runs `cp -al export snapshot-2027` in the state directory, which is the mirror's disk, and later purges the package.
With --leave, `pkgswarm leave` replaces the purge. With --backup, the operator's file is catalog.db.before-upgrade.
Expected: the operator's files stay. The control puts the snapshot one directory deeper, and names the backup differently.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
# variants: --leave --backup
from lib import IS_CONTROL

import re
import sys

from lib.check import run_check
from lib.cluster import start_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command

USES_LEAVE = "--leave" in sys.argv


def check_promise():
    with start_cluster(has_mirror=True) as cluster, DebianRoot(cluster.directory) as root:
        root.configure_swarm(cluster)
        generation = cluster.publish_suite([("hello", "1", 5000)])
        root.run_shell(f"dpkg --install {root.add_package()}").check_returncode()
        state_directory = root.directory / "var/lib/pkgswarm-peer"
        if USES_LEAVE:
            root_key = re.search(r"root-key\s*=\s*['\"](.*)['\"]", cluster.swarm_path.read_text())[1]
            root.run_shell(f"rm /etc/pkgswarm/swarm.toml; pkgswarm join {cluster.origin.url} --name company --root-key {root_key}").check_returncode()
            state_directory = root.directory / "var/lib/pkgswarm-archives/company"
        state_directory.mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "none", state_directory)
        exporter = cluster.create_peer("--prefetch", "all", "--export-directory", state_directory / "export")
        exporter.state_directory = state_directory
        exporter.start_process().wait_for_export(generation)
        exporter.stop_process()
        if "--backup" in sys.argv:
            expected_paths = [state_directory / ("before-upgrade.db" if IS_CONTROL else "catalog.db.before-upgrade")]
            run_command("cp", state_directory / "catalog.db", expected_paths[0])
        else:
            snapshot_directory = state_directory / ("snapshots/2027" if IS_CONTROL else "snapshot-2027")
            snapshot_directory.parent.mkdir(exist_ok=True)
            run_command("cp", "-al", state_directory / "export", snapshot_directory)
            expected_paths = [path for path in snapshot_directory.rglob("*") if path.is_file()]
        result = root.run_shell("pkgswarm leave --name company" if USES_LEAVE else "dpkg --purge pkgswarm")
        missing_count = sum(not path.exists() for path in expected_paths)
        return missing_count == 0, (f"{missing_count} of the operator's {len(expected_paths)} files are deleted; remaining: "
                                    f"{sorted(path.name for path in state_directory.iterdir())}; {format_output(result, 120)}")


run_check(check_promise)
