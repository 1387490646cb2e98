#!/usr/bin/env python3
"""An exporting peer follows generations on a file system that passed its check at the start.

Kind of fault: the check for RENAME_EXCHANGE uses new directories, but overlayfs refuses to rename one of a lower layer.
Trigger: an image holds the state directory and the export of a synchronized replica. The replica starts from that image
on overlayfs with redirect_dir=off, and three generations are published.
Expected: it exports each of them, with every package. In the control, redirect_dir is on.
"""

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
        for version in range(2, 5):
            cluster.write_file(f"pool/tool_{version}_all.deb", str(version).encode())
            generation = cluster.publish_archive()
            with contextlib.suppress(TimeoutError):
                wait_for_export(replica, generation)
            contents = [path.read_text() for path in sorted(replica.state_directory.glob("export/pool/*"))]
            if not (holds := contents == [str(number) for number in range(1, version + 1)]):
                break
        replica.stop_process()
        log_text = replica.log_path.read_text()
        run_command("umount", "--lazy", directory / "container")
        return holds, f"packages after publish {version}: {contents}; log: {log_text[-200:]!r}"


run_check(check_promise)
