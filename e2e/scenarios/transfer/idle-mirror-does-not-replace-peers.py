#!/usr/bin/env python3
"""The limit of server bytes: two copies of the required files plus 10% of all received bytes.

Trigger: four peers hold 40 MB of packages, and upload 2 MB/s each. Eight new peers, one after another, request the
packages beside a fast idle mirror. Expected: servers send at most 112 MB. With --control the mirror has the lowest
signed rate.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import run_command

PATHS = [f"pool/main/package{index}_1_amd64.deb" for index in range(10)]
FILE_SIZE, NEW_PEER_COUNT = 4_000_000, 8


def check():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory, mirror.chunk_size = cluster.archive_directory, 1 << 18
        contents = [cluster.write_file(path, generate_content(path, FILE_SIZE)) for path in PATHS]
        generation = cluster.publish_archive()
        if IS_CONTROL:
            run_command(cluster.binary_path, "roster", "set-mirror-rate", "--state-directory",
                        cluster.origin.state_directory, mirror.url, "1")
        for holder in [cluster.spawn_peer("--max-upload-rate", "2MB/s") for _ in range(4)]:
            holder.wait_for_generation(generation)
            holder.run_command("import", cluster.archive_directory)
        server_bytes = 0
        for _ in range(NEW_PEER_COUNT):
            peer = cluster.spawn_peer("--max-upload-rate", "2MB/s")
            peer.wait_for_generation(generation)
            client = PipelinedClient(peer.http_address, PATHS)
            assert all(client.read_response() == (200, content) for content in contents)
            status = peer.get_status()
            server_bytes += status["bytes_from_mirrors"] + status["bytes_from_origin"]
        limit = len(PATHS) * FILE_SIZE * (2 + NEW_PEER_COUNT / 10)
        return server_bytes <= limit, f"server MB: expected at most {limit / 1e6:.0f}, actual {server_bytes / 1e6:.0f}"


run_check(check)
