#!/usr/bin/env python3
"""The store obeys --min-free-space.

Trigger: the peer has a disk of 100 MB and --min-free-space=30MB. The origin is stopped, and two mirrors have a package
of 60 MB but no piece hash lists. The one that the peer asks first sends the last 60 kB at 4 kB/s.
Expected: the file arrives, and 30 MB stay free.
The control has no slowdown.
"""

from lib import IS_CONTROL

import shutil

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import run_command, start_thread

PATH = "pool/main/example_1_amd64.deb"
DISK_SIZE, MIN_FREE_SPACE, FILE_SIZE = 100_000_000, 30_000_000, 60_000_000
SLOWDOWN_OFFSET = FILE_SIZE if IS_CONTROL else FILE_SIZE - 60_000


def check_promise():
    mirrors, requests, content = [Mirror(bytes_per_second=30_000_000), Mirror(bytes_per_second=30_000_000)], [], generate_content(PATH, FILE_SIZE)

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        if handler.command != "GET" or "Range" in handler.headers:
            return False
        requests.append(handler.server)
        if len(requests) > 1:
            return False
        handler.send_response(200)
        handler.send_header("Content-Length", str(FILE_SIZE))
        handler.end_headers()
        handler.wfile.write(content[:SLOWDOWN_OFFSET])
        handler.server.bytes_per_second = 4000
        for offset in range(SLOWDOWN_OFFSET, FILE_SIZE, 1000):
            handler.server.wait_for_rate_limit(1000)
            handler.wfile.write(content[offset:offset + 1000])
        return True

    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, intercept_request
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        state_directory = cluster.directory / f"peer{len(cluster.nodes)}"
        state_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE},mode=700", "tmpfs", state_directory)
        try:
            peer = cluster.spawn_peer("--min-free-space=30MB")
            peer.wait_for_generation(generation)
            cluster.origin.kill_process()

            client, responses, min_free_bytes = PipelinedClient(peer.http_address, [PATH], 40), [], DISK_SIZE
            download = start_thread(lambda: responses.append(client.read_response()))
            while download.is_alive():
                min_free_bytes = min(min_free_bytes, shutil.disk_usage(state_directory).free)
                download.join(0.002)
        finally:
            run_command("umount", "--lazy", state_directory)
        has_arrived = responses == [(200, content)]
        return has_arrived and min_free_bytes >= MIN_FREE_SPACE, (
            f"free space fell to {min_free_bytes / 1e6:.1f} MB; arrived: {has_arrived}; whole-file requests: {len(requests)}")


run_check(check_promise)
