"""Further network namespaces, for routers and the hosts behind them. A process ID identifies each."""

import os
import subprocess

from lib.check import wait_until
from lib.cluster import Cluster
from lib.node import Node
from lib.process import run_command


def create_namespace(setup_script: str = "true") -> int:
    process_id = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
    wait_until(lambda: os.readlink(f"/proc/{process_id}/ns/net") != os.readlink("/proc/self/ns/net"), "namespace exists")
    run_script(process_id, f"ip link set lo up; {setup_script}")
    return process_id


def run_script(process_id: int, script: str) -> str:
    return run_command("nsenter", f"--target={process_id}", "--net", "sh", "-ec", script)


def spawn_peer_in_namespace(cluster: Cluster, process_id: int, *arguments: str) -> Node:
    """Starts a peer that listens on the default address."""
    binary_path, launcher_path = cluster.binary_path, cluster.directory / f"run-on-host{process_id}"
    launcher_path.write_text(f'#!/bin/sh\nexec nsenter --target={process_id} --net {binary_path} "$@"\n')
    launcher_path.chmod(0o755)
    cluster.binary_path = launcher_path
    peer = Node(cluster, f"host{process_id}", "peer", "", "--swarm", cluster.swarm_path, *arguments).spawn_process()
    cluster.binary_path = binary_path
    return peer
