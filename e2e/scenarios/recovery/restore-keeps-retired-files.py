#!/usr/bin/env python3
"""C8, B14 (known as JA8): the origin serves retired files for 28 generations.

Trigger: the origin is restored from the guide's three-file backup, and no mirror or peer has a retired package.
Expected: a peer that is held one generation behind still gets it. The control restores the whole state directory.
"""
# expected-failure: ; the origin lists the file as lost:
from lib import IS_CONTROL
from lib.operations import BACKUP_FILE_NAMES, run_scenario

PATH = "pool/hello_1_all.deb"


def check_promise(swarm):
    swarm.start_servers()
    peer = swarm.start_peer()
    peer.wait_for_status("generation", swarm.publish_archive([("hello", "1", 5000)]))
    peer.run_command("hold")
    swarm.publish_archive([("hello", "2", 5000)])
    swarm.origin.stop_process()
    swarm.origin.restore_backup(swarm.origin.create_backup("backup", None if IS_CONTROL else BACKUP_FILE_NAMES))
    swarm.origin.start_process()
    swarm.publish_archive()
    status, _ = peer.fetch_file(PATH)
    return status == 200, f"the held peer answers {status}; the origin lists the file as lost: {PATH in swarm.origin.get_status().get('lost_files', [])}"


run_scenario(check_promise)
