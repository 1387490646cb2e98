"""A long round trip on loopback."""

import fcntl
import heapq
import itertools
import os
import select
import struct
import time
from collections.abc import Iterable

from lib.network import split_address
from lib.process import run_command, start_thread


class DelayLine:
    """Delays the loopback packets from and to the ports of addresses by half of round_trip_s, through a TUN device.

    Those to slow_ports also share one queue of slow_bytes_per_second.
    """

    def __init__(self, addresses: Iterable[str], round_trip_s: float, slow_bytes_per_second: float = float("inf"), mtu: int = 1500) -> None:
        self.round_trip_s, self.slow_bytes_per_second = round_trip_s, slow_bytes_per_second
        self.slow_ports: set[int] = set()
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.descriptor, 0x400454CA, struct.pack("16sH22x", b"delay", 0x1001))  # TUNSETIFF, IFF_TUN | IFF_NO_PI
        for name, value in ("all.rp_filter", 0), ("delay.rp_filter", 0), ("all.accept_local", 1), ("all.route_localnet", 1):
            run_command("sysctl", "-qw", f"net.ipv4.conf.{name}={value}")
        start_thread(self.forward_packets)
        rules = "".join(f"rule add pref 10 iif lo ipproto tcp {direction} {split_address(address)[1]} table 99\n"
                        for address in addresses for direction in ("sport", "dport"))
        run_command("ip", "-batch", "-", input=f"link set delay txqueuelen 10000 mtu {mtu} up\n"
                    f"route add default dev delay src 127.0.0.1 table 99\nrule add pref 100 table local\nrule del pref 0\n{rules}")

    def forward_packets(self) -> None:
        packets: list[tuple[float, int, bytes]] = []
        sequence_numbers, queue_end_time = itertools.count(), 0.0
        while True:
            if select.select([self.descriptor], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)[0]:
                packet, send_time = os.read(self.descriptor, 65536), time.monotonic()
                destination_port, = struct.unpack_from("!H", packet, 22)
                if destination_port in self.slow_ports:
                    send_time = queue_end_time = max(queue_end_time, send_time) + len(packet) / self.slow_bytes_per_second
                heapq.heappush(packets, (send_time + self.round_trip_s / 2, next(sequence_numbers), packet))
            while packets and packets[0][0] <= time.monotonic():
                os.write(self.descriptor, heapq.heappop(packets)[2])
