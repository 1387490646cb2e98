"""One subnet without a NAT, which the servers share with the machines."""

import os

from lib.cluster import Cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.node import Node

SERVER_HOST = "10.9.0.1"


def create_subnet() -> None:
    run_script(os.getpid(), f"ip link add office type bridge; ip address add {SERVER_HOST}/24 dev office; ip link set office up")


def start_machine(cluster: Cluster, host_number: int, generation: int, *arguments: str) -> tuple[int, Node]:
    """Returns the process ID of a namespace whose interface lan is on the subnet, and its peer."""
    process_id = create_namespace()
    run_script(os.getpid(), f"ip link add host{host_number} type veth peer name lan netns {process_id}; ip link set host{host_number} master office up")
    run_script(process_id, f"ip address add 10.9.0.{host_number}/24 dev lan; ip link set lan up")
    peer = spawn_peer_in_namespace(cluster, process_id, "--prefetch", "off", "--port-mapping=false",
                                   "--dpkg-status", str(cluster.directory / "no-status"), *arguments)
    peer.wait_for_generation(generation)
    return process_id, peer
