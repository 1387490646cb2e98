#!/usr/bin/env python3
"""C9: a repeated epoch repeats no generation, even while a peer of f16bded is connected.

Trigger: the origin and the trackers are restored from backups that precede a "rotate-key --stolen" of the same day. They
publish, so the voters no longer count as restored, and the operator then repeats the rotation.
Expected: the next generation is above the lost one. The control omits the restore.
"""
from lib import IS_CONTROL
import os
from lib.operations import run_scenario


def check_promise(swarm):
    def publish_new_epoch(name):
        peer = swarm.start_peer(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"])
        peer.wait_for_status("generation", swarm.publish_archive([(name, "1", 5000)]))
        swarm.origin.stop_process()
        swarm.rotate_key("--stolen").check_returncode()
        swarm.origin.start_process()
        generation = swarm.publish_archive([(name, "2", 5000)])
        peer.stop_process()
        return generation

    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("base", "1", 5000)])
    servers = [*swarm.trackers, swarm.origin]
    for server in servers:
        server.stop_process()
    backups = {server: server.create_backup(f"{server.name}-backup") for server in servers}
    swarm.start_servers()
    first_generation = publish_new_epoch("first")
    if not IS_CONTROL:
        for server in servers:
            server.kill_process()
        for server, backup_directory in backups.items():
            server.restore_backup(backup_directory)
        swarm.start_servers()
    second_generation = publish_new_epoch("second")
    return second_generation > first_generation, f"generation {second_generation} was acknowledged after {first_generation}"


run_scenario(check_promise)
