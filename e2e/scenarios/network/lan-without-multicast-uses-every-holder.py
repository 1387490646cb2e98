#!/usr/bin/env python3
"""A download uses the holders on its LAN, also those without a session at its start (docs/guides/networks.md#lan).

Trigger: 10 holders with 4 Mbit/s each share a subnet without multicast and without a NAT. Another machine there takes a small file
from one of them, and then downloads 30 MB.
Expected: at least 8 holders upload a part. In the control, mDNS finds them.
"""
# intermittent-failure: uploading holders: expected at least 8, actual [1-7];
from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.namespace import run_script
from lib.subnet import SERVER_HOST, create_subnet, start_machine

PATH, SIZE = "pool/main/large_1_amd64.deb", 30_000_000
SMALL_PATH = "pool/main/small_1_amd64.deb"
HOLDER_COUNT, MIN_UPLOADER_COUNT, MIN_UPLOAD_SIZE = 10, 8, 100_000
MDNS_FLAG = f"--mdns={str(IS_CONTROL).lower()}"


def check_promise():
    create_subnet()
    with start_cluster(host=SERVER_HOST) as cluster:
        cluster.write_file(PATH, generate_content(PATH, SIZE))
        cluster.write_file(SMALL_PATH, generate_content(SMALL_PATH, 1000))
        generation = cluster.publish_archive()
        holders = [start_machine(cluster, 10 + index, generation, MDNS_FLAG) for index in range(HOLDER_COUNT)]
        holders[0][1].run_command("get", SMALL_PATH, timeout_s=120)
        for _, holder in holders:
            holder.run_command("get", PATH, timeout_s=120)
        _, downloader = start_machine(cluster, 9, generation, MDNS_FLAG)
        for process_id, _ in holders:
            run_script(process_id, "tc qdisc add dev lan root tbf rate 4mbit burst 20000 latency 100ms")
        cluster.origin.kill_process()
        downloader.run_command("get", SMALL_PATH, timeout_s=120)
        initial_sizes = [holder.get_status()["bytes_uploaded"] for _, holder in holders]
        downloader.run_command("get", PATH, timeout_s=180)
        sizes = [holder.get_status()["bytes_uploaded"] - initial_size for (_, holder), initial_size in zip(holders, initial_sizes)]
        uploader_count = sum(size >= MIN_UPLOAD_SIZE for size in sizes)
        return uploader_count >= MIN_UPLOADER_COUNT, f"uploading holders: expected at least {MIN_UPLOADER_COUNT}, actual {uploader_count}; bytes {sizes}"


run_check(check_promise)
