"""Delays forwarded IPv4 packets through a TUN device, for kernels without netem. recorder.py starts it in its router's namespace.
Usage: linkdelay.py HOST_INDEX INPUT_INTERFACE SOURCE_ADDRESS DELAY_S"""
import collections, fcntl, os, select, signal, struct, subprocess, sys, time

assert "PKGSWARM_REPRO_NAMESPACE" in os.environ, "the network namespace is not private"
host_index, input_interface, source_address, delay_s = sys.argv[1:]
device_name, table_id, packets = f"delay{host_index}", 1000 + int(host_index), collections.deque()
rule = f"from {source_address} iif {input_interface} table {table_id}"
descriptor = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", device_name.encode(), 0x1001))  # TUNSETIFF with IFF_TUN | IFF_NO_PI
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    subprocess.run(f"sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{device_name}.rp_filter=0 && ip link set {device_name} txqueuelen 10000 up && "
                   f"ip route add default dev {device_name} table {table_id} && ip rule add {rule}", shell=True, check=True)
    while True:
        if select.select([descriptor], [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
            packets.append((time.monotonic() + float(delay_s), os.read(descriptor, 65536)))
        while packets and packets[0][0] <= time.monotonic(): os.write(descriptor, packets.popleft()[1])
finally:
    subprocess.run(f"ip rule del {rule}", shell=True)
