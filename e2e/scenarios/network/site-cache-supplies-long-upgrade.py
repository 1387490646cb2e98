#!/usr/bin/env python3
"""docs/guides/sites.md: a machine leaves the servers alone while its site cache delivers.

Trigger: a machine requests 200 files, which take 6 s over its LAN, from a cache that no tracker counts as a holder.
Expected: no server bytes, although most files wait for their turn for longer than a file without holders may.
With --off, the machine uploads nothing. The control has an unlimited LAN.
"""
# variants: --off
# needs-idle-host

from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.namespace import run_script
from lib.office import SERVER_HOST, Office, prepare_internet

PATHS, SIZE = [f"pool/tool{number}_1_all.deb" for number in range(200)], 200_000


def check_promise():
    prepare_internet()
    with start_cluster(host=SERVER_HOST) as cluster:
        for path in PATHS:
            cluster.write_file(path, generate_content(path, SIZE))
        generation, office = cluster.publish_archive(), Office(cluster)
        cache = office.start_workstation(generation, "--site=berlin", "--sharing=lan", "--prefetch=all")
        wait_until(lambda: all(entry["complete"] for entry in cache.peer.list_files().values()), "cache is complete", 60)
        if not IS_CONTROL:
            run_script(cache.namespace_id, "tc qdisc replace dev lan root tbf rate 50mbit burst 64kb latency 50ms")
        sharing = "off" if "--off" in sys.argv else "lan"
        machine = office.start_workstation(generation, "--site=berlin", f"--sharing={sharing}", f"--site-cache={cache.address}:9978")
        previous_count = machine.count_server_bytes()
        machine.peer.run_command("get", *PATHS, timeout_s=60)
        byte_count = machine.count_server_bytes() - previous_count
        return byte_count == 0, f"server bytes: expected 0, actual {byte_count}"


run_check(check_promise)
