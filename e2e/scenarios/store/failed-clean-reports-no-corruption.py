#!/usr/bin/env python3
""""verify" counts only damaged files, not the retired files that "clean" has deleted.

Trigger: the peer has one free file descriptor during "clean", which therefore fails after it has deleted the files.
Expected: once the limit is restored, "verify" finds no corrupt file.
The control does not lower the limit.
"""
from lib import IS_CONTROL
import os
import re
import resource
import time
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output

NAMES = [f"example{index}" for index in range(5)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        generation = cluster.publish_suite([(name, "1", 5000) for name in NAMES])
        peer = cluster.start_peer()
        peer.wait_for_status("generation", generation)
        for name in NAMES:
            assert peer.fetch_response(f"pool/{name}_1_all.deb")[0] == 200
        peer.wait_for_status("generation", cluster.publish_suite([("hello", "1", 5000)]))
        time.sleep(2)
        process_id = peer.process.pid
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        if not IS_CONTROL:
            free_descriptor = min(set(range(1024)) - set(map(int, os.listdir(f"/proc/{process_id}/fd"))))
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (free_descriptor + 1, limits[1]))
        clean_result = peer.try_command("clean")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        assert IS_CONTROL or "too many open files" in clean_result.stderr, format_output(clean_result)
        result = peer.try_command("verify")
        is_intact = result.returncode == 0 and not re.search(r"[1-9]\d* (\w+ )?corrupt", result.stdout + result.stderr)
        return is_intact, f"clean exits {clean_result.returncode}; verify: {format_output(result)}"


run_check(check_promise)
