#!/usr/bin/env python3
"""`get` does not report a withdrawn file as complete.

Trigger: the peer has stored a package and stops. The publisher withdraws it. The peer starts, its servers answer
1 s late, and `get` runs at once. With --blocked-disk the peer keeps running instead, and its file system is frozen.
Expected: `get` fails, as the gateway's request does. With --control `get` runs after the servers have answered.
"""
# variants: --blocked-disk

from lib import IS_CONTROL

import signal
import subprocess
import sys
import threading

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import Disk
from lib.process import run_command

PATH = "pool/main/example_1_amd64.deb"


def run_get(peer):
    try:
        return subprocess.run([peer.binary_path, "get", "--state-directory", peer.state_directory, PATH],
                              capture_output=True, timeout=15).returncode
    except subprocess.TimeoutExpired:
        return None


def send_signal(nodes, signal_number):
    for node in nodes:
        node.process.send_signal(signal_number)


def wait_for_refusal(peer):
    wait_until(lambda: peer.fetch_response(PATH, timeout_s=60)[0] == 404, "the gateway refuses the file")


def check_promise():
    with start_cluster() as cluster, Disk(cluster.directory / "peer", 256 << 20) as disk:
        cluster.write_file(PATH, generate_content(PATH, 1000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer("--min-free-space", "1", name="peer")
        peer.wait_for_generation(generation)
        assert run_get(peer) == 0

        if "--blocked-disk" in sys.argv and not IS_CONTROL:
            run_command("fsfreeze", "--freeze", disk.mount_directory)
            try:
                cluster.origin.run_command("withdraw", PATH)
                wait_for_refusal(peer)
                exit_code = run_get(peer)
            finally:
                run_command("fsfreeze", "--unfreeze", disk.mount_directory)
        else:
            peer.stop_process()
            cluster.origin.run_command("withdraw", PATH)
            servers = [cluster.origin, *cluster.trackers]
            for server in servers:
                server.pause_process()
            peer.start_process(timeout_s=15)
            threading.Timer(1, send_signal, (servers, signal.SIGCONT)).start()
            if IS_CONTROL:
                wait_until(lambda: not peer.list_files()[PATH]["complete"], "the peer has deleted the file")
            exit_code = run_get(peer)
            wait_for_refusal(peer)
        return exit_code != 0, f"get of a withdrawn file that the gateway refuses ended with exit code {exit_code}"


run_check(check_promise)
