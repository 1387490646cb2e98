#!/usr/bin/env python3
"""A path that is live in the peer's generation is answered with that generation's bytes.

Trigger: a source tarball is in the pool before any index lists it. While a peer is stopped, one generation replaces its content, and the next lists it in Sources.
The peer has not loaded the source section. With --unconventional-name, the file's name does not tell its section.
Expected: the new content. The control starts the peer after the last publish.
"""
# variants: --unconventional-name
from lib import IS_CONTROL

import sys

from lib.archive import RELEASE_PATH, MultiArchitectureArchive, compute_hash
from lib.check import run_check
from lib.cluster import start_cluster
from lib.node import FirewalledPeer

FILE_NAME = "hello_1.git" if "--unconventional-name" in sys.argv else "hello_1.orig.tar.gz"
PATH = f"pool/main/hello/{FILE_NAME}"


def check_moved_file():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        archive.add_package("other", 1)
        archive.write_file(PATH, b"first upload")
        archive.write_suite()
        generation = cluster.publish_archive()
        if not IS_CONTROL:
            peer = FirewalledPeer(cluster, "peer")
            peer.wait_for_generation(generation)
            peer.stop_process()
        content = b"second upload"
        archive.write_file(PATH, content)
        cluster.publish_archive()
        sources = (f"Package: hello\nVersion: 1\nDirectory: pool/main/hello\n"
                   f"Checksums-Sha256:\n {compute_hash(content)} {len(content)} {FILE_NAME}\n").encode()
        archive.write_file("dists/stable/main/source/Sources", sources)
        archive.write_suite()
        archive.write_file(RELEASE_PATH, (cluster.archive_directory / RELEASE_PATH).read_bytes() +
                           f" {compute_hash(sources)} {len(sources)} main/source/Sources\n".encode())
        generation = cluster.publish_archive()
        if IS_CONTROL:
            peer = FirewalledPeer(cluster, "peer")
        else:
            peer.spawn_process()
        peer.wait_for_generation(generation)
        actual = peer.fetch_file(PATH)
        return actual == content, f"generation {generation} has {content}, and the peer answers {actual}"


run_check(check_moved_file)
