"""Addresses, packet filters and rate limits in the script's private network namespace."""

import itertools

from lib.process import run_command

LOOPBACK_HOST = "127.0.0.1"
# These ports are below the range of outbound connections.
PORTS = itertools.count(20000)


def allocate_address(host: str = LOOPBACK_HOST) -> str:
    """Returns host with an unused port. That port also replaces "{port}" in host."""
    port = next(PORTS)
    return f"{host.format(port=port)}:{port}"


def split_address(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def list_client_addresses(server_address: str) -> list[str]:
    """Returns the local addresses of the existing connections to server_address."""
    return [line.split()[3] for line in run_command("ss", "-Htn", "state", "all", "dst", server_address).splitlines()]


def block_addresses(*addresses: str) -> None:
    """Drops the TCP traffic from and to the ports of addresses, and of no others."""
    rules = "flush ruleset\n"
    if addresses:
        ports = ", ".join(address.rsplit(":", 1)[1] for address in addresses)
        rules += ("table inet faults { chain input { type filter hook input priority 0; "
                  f"tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}\n}}\n")
    run_command("nft", "-f", "-", input=rules)


def limit_source_port_rate(address: str, rate: str) -> None:
    """Limits what the listener at address sends. rate is in the syntax of tc, such as 8mbit."""
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    run_command("tc", "-batch", "-", input=f"""qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate {rate}
qdisc add dev lo parent 1:1 bfifo limit 200000
filter add dev lo parent 1: protocol ip u32 match ip sport {split_address(address)[1]} 0xffff flowid 1:1
""")
