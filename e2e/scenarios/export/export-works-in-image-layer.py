#!/usr/bin/env python3
"""B9: an exporting peer follows generations on a file system that passed its check at the start.

Kind of fault: the check for RENAME_EXCHANGE uses new directories, but overlayfs refuses to rename one of a lower layer.
Trigger: an image holds the state directory and the export of a synchronized replica. The replica starts from that image
on overlayfs with redirect_dir=off, and a generation is published.
Expected: it exports that generation, or exits at its start. In the control, redirect_dir is on.
"""
# expected-failure: invalid cross-device link

from lib import IS_CONTROL

import contextlib

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.process import run_command


def start_replica(cluster, name):
    return Node(cluster, f"{name}/state", "peer", allocate_address(), "--swarm", cluster.swarm_path, "--http-listen", allocate_address(),
                "--prefetch", "all", "--export-directory", cluster.directory / name / "state/export").spawn_process()


def wait_for_export(replica, generation):
    wait_until(lambda: replica.get_status().get("exported_generation") == generation, f"generation {generation} exported", 30)


def check_promise():
    with start_cluster() as cluster:
        directory = cluster.directory
        for name in ("image", "upper", "work", "container"):
            (directory / name).mkdir()
        cluster.write_file("pool/tool_1_all.deb", b"1")
        replica = start_replica(cluster, "image")
        wait_for_export(replica, cluster.publish_archive())
        replica.stop_process()
        run_command("mount", "-t", "overlay", "overlay", directory / "container", "-o",
                    f"lowerdir={directory}/image,upperdir={directory}/upper,workdir={directory}/work,redirect_dir={'on' if IS_CONTROL else 'off'}")
        replica = start_replica(cluster, "container")
        cluster.write_file("pool/tool_2_all.deb", b"2")
        generation = cluster.publish_archive()
        with contextlib.suppress(TimeoutError):
            wait_for_export(replica, generation)
        status = replica.get_status() if replica.process.poll() is None else None
        replica.kill_process()
        run_command("umount", directory / "container")
        if status is None:
            return True, "the replica exits at its start"
        return status.get("exported_generation") == generation, (
            f"generation {status['generation']} of {generation}; switch_error ends with {status.get('switch_error', '')[-25:]!r}")


run_check(check_promise)
