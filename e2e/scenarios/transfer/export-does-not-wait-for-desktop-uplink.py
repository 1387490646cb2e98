#!/usr/bin/env python3
"""An exporting mirror synchronizes from an idle origin about equally fast with and without a desktop.

Trigger: one desktop, with 50 Mbit/s down and 10 Mbit/s up, prefetches the same 120 MB as the mirror.
Expected: the export takes at most 3 times as long as without the desktop, plus 3 s. In the control, the desktop prefetches nothing.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import run_command

SERVER_HOST, DESKTOP_HOST, ROUTER_HOST = "198.18.1.2", "198.18.2.2", "198.18.2.1"
NAMES, PACKAGE_SIZE = "abcdef", 20_000_000


def create_desktop_link():
    run_command("sh", "-ec", f"""mount -t tmpfs tmpfs /run; ip netns add desktop
        ip link add server type veth peer name eth0 netns desktop
        ip address add {SERVER_HOST}/32 dev lo; ip address add {ROUTER_HOST}/24 dev server; ip link set server up
        ip -n desktop link set lo up; ip -n desktop address add {DESKTOP_HOST}/24 dev eth0; ip -n desktop link set eth0 up
        ip -n desktop route add default via {ROUTER_HOST}
        tc qdisc add dev server root tbf rate 50mbit burst 128k latency 50ms
        tc -n desktop qdisc add dev eth0 root tbf rate 10mbit burst 128k latency 50ms""")


def start_desktop(cluster):
    launcher_path, status_path = cluster.directory / "run-on-desktop", cluster.directory / "status"
    launcher_path.write_text(f'#!/bin/sh\nexec ip netns exec desktop {cluster.binary_path} "$@"\n')
    launcher_path.chmod(0o755)
    status_path.write_text("".join(f"Package: {name}\nStatus: install ok installed\nVersion: 2\nArchitecture: all\n\n" for name in NAMES))
    cluster.peer_host = DESKTOP_HOST
    return cluster.start_peer("--prefetch", "off" if IS_CONTROL else "installed", "--dpkg-status", status_path, "--port-mapping=false", "--mdns=false",
                              binary_path=launcher_path)


def check_promise():
    create_desktop_link()
    with create_cluster() as cluster:
        cluster.start_servers(tracker_count=1, host=SERVER_HOST, has_mirror=False, origin_arguments=("--delta-threads", "0"))
        generation, cluster.peer_host = cluster.publish_suite([(name, "1", 1000) for name in NAMES]), SERVER_HOST
        exporter = cluster.start_exporter("--monthly-upload-limit", "0", "--port-mapping=false", "--mdns=false")
        exporter.wait_for_export(generation)

        def measure_export(version):
            time.sleep(2)
            generation, start_time = cluster.publish_suite([(name, version, PACKAGE_SIZE) for name in NAMES]), time.monotonic()
            exporter.wait_for_export(generation, 120)
            return time.monotonic() - start_time

        max_duration_s = 3 * measure_export("2") + 3
        desktop = start_desktop(cluster)
        desktop.wait_for_generation(exporter.get_status()["generation"])
        duration_s = measure_export("3")
        return duration_s <= max_duration_s, (f"the desktop uploaded {desktop.get_status()['bytes_uploaded']} bytes; "
                                              f"export with a desktop: expected at most {max_duration_s:.1f} s, actual {duration_s:.1f} s")


run_check(check_promise)
