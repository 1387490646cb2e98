#!/usr/bin/env python3
""""verify" counts a lost retired file, and an exporting peer links it back from its export.

Trigger: another program deletes the blob of a retired package from the stores of a peer and of an exporting replica.
Expected: "verify" reports it on the peer. The replica still exports it, and stores it again.
The control deletes nothing.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import read_if_present

PATH = "pool/example_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(1, 600_000))
        peer, replica = cluster.spawn_peer(), cluster.spawn_exporter(name="replica")

        def publish_generation(trace):
            cluster.write_file("trace", trace)
            generation = cluster.publish_archive()
            peer.wait_for_generation(generation)
            replica.wait_for_export(generation)

        publish_generation(b"1")
        assert peer.fetch_file(PATH) == content
        (cluster.archive_directory / PATH).unlink()
        publish_generation(b"2")
        assert read_if_present(replica.export_directory / PATH) == content
        if not IS_CONTROL:
            for node in peer, replica:
                node.format_blob_path(content).unlink()
        output = peer.run_command("verify").strip()
        is_output_right = output.startswith("Verified") if IS_CONTROL else " 1 corrupt" in output
        replica.run_command("verify")
        publish_generation(b"3")
        is_exported = read_if_present(replica.export_directory / PATH) == content
        is_stored = read_if_present(replica.format_blob_path(content)) == content
        return is_output_right and is_exported and is_stored, (
            f"replica: exported {is_exported}, stored {is_stored}; verify on the peer: {output}")


run_check(check_promise)
