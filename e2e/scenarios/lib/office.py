"""An office: one router, and one routed subnet without multicast for each machine."""

import itertools
import os
import re
from dataclasses import dataclass

from lib.cluster import Cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.node import Node

SERVER_HOST = "198.51.100.1"
OFFICE_NUMBERS = itertools.count(1)


def prepare_internet() -> None:
    """Makes the script's namespace the servers' host, and the router between the offices."""
    run_script(os.getpid(), f"sysctl -qw net.ipv4.ip_forward=1; ip address add {SERVER_HOST} dev lo")


@dataclass
class Workstation:
    address: str
    namespace_id: int
    peer: Node

    def download_file(self, path: str) -> int:
        """Returns the number of bytes that the servers sent for it."""
        previous_count = self.count_server_bytes()
        self.peer.run_command("get", path, timeout_s=60)
        return self.count_server_bytes() - previous_count

    def count_server_bytes(self) -> int:
        status = self.peer.get_status()
        return status["bytes_from_mirrors"] + status["bytes_from_origin"]

    def count_dials(self, other: "Workstation") -> int:
        """Returns the number of SYNs sent to the private address of other."""
        match = re.search(rf"{re.escape(other.address)} counter packets (\d+)", run_script(self.namespace_id, "nft list set ip dials targets"))
        return int(match[1]) if match else 0


class Office:
    """network is 10.N.0.0/16, which is routed between all offices. With a NAT, the servers see public_address instead."""

    def __init__(self, cluster: Cluster, has_nat: bool = True) -> None:
        self.cluster, self.number, self.subnet_numbers = cluster, next(OFFICE_NUMBERS), itertools.count(1)
        self.network, self.public_address = f"10.{self.number}.0.0/16", f"203.0.113.{4 * self.number + 2}"
        gateway, link = f"203.0.113.{4 * self.number + 1}", f"office{self.number}"
        self.router_id = create_namespace("sysctl -qw net.ipv4.ip_forward=1")
        run_script(os.getpid(), f"""ip link add {link} type veth peer name wan netns {self.router_id}; ip link set {link} up
            ip address add {gateway}/30 dev {link}; ip route add {self.network} via {self.public_address}""")
        run_script(self.router_id, f"ip link set wan up; ip address add {self.public_address}/30 dev wan; ip route add default via {gateway}")
        if has_nat:
            run_script(self.router_id, """nft 'table ip nat { chain postrouting { type nat hook postrouting priority 100;
                oifname wan ip daddr != 10.0.0.0/8 masquerade; }; }'""")

    def start_workstation(self, generation: int, *arguments: str) -> Workstation:
        subnet_number = next(self.subnet_numbers)
        prefix, link = f"10.{self.number}.{subnet_number}", f"subnet{subnet_number}"
        namespace_id = create_namespace("""nft 'table ip dials { set targets { type ipv4_addr; flags dynamic; counter; };
            chain output { type filter hook output priority 0; tcp flags == syn update @targets { ip daddr }; }; }'""")
        run_script(self.router_id, f"""ip link add {link} type veth peer name lan netns {namespace_id}; ip link set {link} up
            ip address add {prefix}.1/24 dev {link}""")
        run_script(namespace_id, f"ip link set lan up; ip address add {prefix}.2/24 dev lan; ip route add default via {prefix}.1")
        peer = spawn_peer_in_namespace(self.cluster, namespace_id, "--mdns=false", "--port-mapping=false", "--deltas=off", *arguments)
        peer.wait_for_generation(generation)
        peer.wait_for_status("tracker_connected", True)
        return Workstation(f"{prefix}.2", namespace_id, peer)

    def count_received_bytes(self) -> int:
        """Counts every frame that has arrived over the WAN link."""
        return int(run_script(self.router_id, "cat /proc/self/net/dev").split("wan:")[1].split()[0])
