#!/usr/bin/env python3
"""Import copies matching files, and counts the others as unmatched.

Trigger: no server is reachable, the archive has a second architecture, and the imported directory also has a README.
Expected: import exits 0 and stores every package, as it does in 4d16dda. The control omits the README.
"""
from lib import IS_CONTROL
import shutil
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output

PACKAGE_COUNT = 200


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        packages = [(f"package{index}", "1", 2000) for index in range(PACKAGE_COUNT)]
        write_suite(cluster.archive_directory, packages, architectures=("amd64", "arm64"))
        generation = cluster.publish_suite()
        peer = cluster.start_peer("--architecture", "amd64")
        peer.wait_for_status("generation", generation)
        for server in [cluster.origin, *cluster.trackers]:
            server.stop_process()
        import_directory = shutil.copytree(cluster.archive_directory / "pool", cluster.directory / "medium")
        if not IS_CONTROL:
            (import_directory / "README").write_text("Packages for the offline site.\n")
        result = peer.try_command("import", import_directory, timeout_s=200)
        stored_count = sum(entry["complete"] for path, entry in peer.list_files().items() if path.startswith("pool/"))
        return result.returncode == 0 and stored_count == PACKAGE_COUNT, (
            f"import stored {stored_count} of {PACKAGE_COUNT} packages; {format_output(result)}")


run_check(check_promise)
