#!/usr/bin/env python3
"""O2, C8: an origin on an empty disk recovers each retired file that a peer or mirror has, and lists the others.

Trigger: the origin is restored from the guide's three-file backup. Of three retired packages, a peer has one, a mirror
has one, and nobody has the third.
Expected: the origin serves the first two, and `lost_files` lists the third. The control restores the whole directory.
"""
from lib import IS_CONTROL
from lib.operations import BACKUP_FILE_NAMES, is_reached, run_scenario

NAMES = ("peer", "mirror", "nobody")
PATHS = {name: f"pool/{name}_1_all.deb" for name in NAMES}


def check_promise(swarm):
    swarm.start_servers()
    origin, peer = swarm.origin, swarm.start_peer()
    peer.wait_for_status("generation", swarm.publish_archive([(name, "1", 50_000) for name in NAMES]))
    contents = {name: (swarm.archive_directory / path).read_bytes() for name, path in PATHS.items()}
    peer.run_command("get", PATHS["peer"])
    peer.wait_for_status("generation", swarm.publish_archive([(name, "2", 50_000) for name in NAMES]))
    (swarm.mirror_directory / PATHS["mirror"]).write_bytes(contents["mirror"])
    origin.stop_process()
    origin.restore_backup(origin.create_backup("backup", None if IS_CONTROL else BACKUP_FILE_NAMES))
    origin.start_process()
    swarm.publish_archive(synchronizes_mirror=False)

    def observe_packages():
        return ([name for name in NAMES if origin.fetch_file(PATHS[name]) == (200, contents[name])],
                [name for name in NAMES if PATHS[name] in origin.get_status().get("lost_files", [])])

    expected = (list(NAMES), []) if IS_CONTROL else (["peer", "mirror"], ["nobody"])
    return is_reached(lambda: observe_packages() == expected, 90), f"served and lost packages, by holder: {observe_packages()}"


run_scenario(check_promise)
