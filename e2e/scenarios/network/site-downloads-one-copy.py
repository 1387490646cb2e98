#!/usr/bin/env python3
"""docs/guides/sites.md: at most 1.2 copies cross a site's WAN link, also in a storm and with sharing = "lan".

Trigger: six machines in six subnets without multicast request the same new files at once.
Expected: the router receives at most 1.2 copies, counting every frame. With --lan, the machines share only on the LAN.
The control has one machine.
"""
# variants: --lan
# needs-idle-host

from lib import IS_CONTROL

import concurrent.futures
import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.office import SERVER_HOST, Office, prepare_internet

PATHS, SIZE = [f"pool/tool{number}_1_all.deb" for number in range(8)], 2_000_000


def check_promise():
    prepare_internet()
    with start_cluster(host=SERVER_HOST) as cluster:
        cluster.write_file("pool/first_1_all.deb", b"first")
        generation, office = cluster.publish_archive(), Office(cluster)
        sharing = "lan" if "--lan" in sys.argv else "internet"
        machines = [office.start_workstation(generation, "--site=berlin", f"--sharing={sharing}") for _ in range(1 if IS_CONTROL else 6)]
        for path in PATHS:
            cluster.write_file(path, generate_content(path, SIZE))
        generation, previous_count = cluster.publish_archive(), office.count_received_bytes()
        for machine in machines:
            machine.peer.wait_for_generation(generation)
        with concurrent.futures.ThreadPoolExecutor(len(machines)) as pool:
            list(pool.map(lambda machine: machine.peer.run_command("get", *PATHS, timeout_s=60), machines))
        copy_count = (office.count_received_bytes() - previous_count) / (SIZE * len(PATHS))
        return 1 <= copy_count <= 1.2, f"copies over the WAN link: expected 1 to 1.2, actual {copy_count:.2f}"


run_check(check_promise)
