#!/usr/bin/env python3
"""An origin on an empty disk recovers each retired file that a peer or mirror has, and lists the others.

Trigger: the origin is restored from the guide's three-file backup. Of three retired packages, a peer has one, a mirror
has one, and nobody has the third.
Expected: the origin serves the first two, and `lost_files` lists the third. The control restores the whole directory.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

NAMES = ("peer", "mirror", "nobody")
PATHS = {name: f"pool/{name}_1_all.deb" for name in NAMES}


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        origin, peer = cluster.origin, cluster.start_peer()
        peer.wait_for_status("generation", cluster.publish_suite([(name, "1", 50_000) for name in NAMES]))
        contents = {name: (cluster.archive_directory / path).read_bytes() for name, path in PATHS.items()}
        peer.run_command("get", PATHS["peer"])
        peer.wait_for_status("generation", cluster.publish_suite([(name, "2", 50_000) for name in NAMES]))
        (cluster.mirror_directory / PATHS["mirror"]).write_bytes(contents["mirror"])
        origin.stop_process()
        origin.restore_backup(origin.create_backup("backup", None if IS_CONTROL else BACKUP_FILE_NAMES))
        origin.start_process()
        cluster.publish_suite(synchronizes_mirror=False)

        def observe_packages():
            return ([name for name in NAMES if origin.fetch_response(PATHS[name]) == (200, contents[name])],
                    [name for name in NAMES if PATHS[name] in origin.get_status().get("lost_files", [])])

        expected = (list(NAMES), []) if IS_CONTROL else (["peer", "mirror"], ["nobody"])
        return try_wait_until(lambda: observe_packages() == expected, 90), f"served and lost packages, by holder: {observe_packages()}"


run_check(check_promise)
