#!/usr/bin/env python3
"""A partial export has exactly the selected architectures, and a change of the selection loses nothing else.

Trigger: a peer exports amd64 through two publishes and a kill, while a client fetches an arm64 package through it.
It then restarts with a misspelled name, with both architectures, and with arm64 alone.
Expected: each export has exactly the selected live files, no arm64 package is downloaded at first, `verify` finds
nothing, and the misspelled name is refused.
The control selects both architectures at first.
"""

from lib import IS_CONTROL

from lib.archive import MultiArchitectureArchive, compute_hash, generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def require_export(peer, generation, archive, omitted):
    peer.wait_for_export(generation)
    for path, content_hash in archive.list_hashes().items():
        exported_path = peer.export_directory / path
        actual = compute_hash(exported_path.read_bytes()) if exported_path.exists() else None
        expected = None if omitted and omitted in path else content_hash
        assert actual == expected, f"{path}: expected {expected}, actual {actual}"
    retired_paths = [path for path in peer.export_directory.rglob("*") if omitted and omitted in path.name]
    assert not retired_paths, f"expected no path of {omitted}, actual {retired_paths}"
    peer.run_command("verify")


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        paths = {name: archive.add_package("a" + name[1], 1, name, 300_000) for name in ("amd64", "arm64", "all")}
        generation = cluster.publish_changes(archive)
        selection, omitted = ("amd64,arm64", "") if IS_CONTROL else ("amd64", "arm64")
        peer, misspelled = cluster.create_exporter(), cluster.create_exporter()
        peer.start_process("--export-architecture", selection)
        require_export(peer, generation, archive, omitted)
        assert IS_CONTROL or peer.count_downloaded_bytes() < 700_000, f"downloaded {peer.count_downloaded_bytes()} bytes"
        assert peer.fetch_file(paths["arm64"]) == generate_content(paths["arm64"], 300_000)

        misspelled.start_process("--export-architecture", "amd46")
        wait_until(lambda: '"amd46"' in misspelled.get_status().get("switch_error", ""), "the error of a new peer")

        archive.remove_package(paths["arm64"])
        paths = {name: archive.add_package("b" + name[1], 2, name, 300_000) for name in ("amd64", "arm64")}
        generation = cluster.publish_changes(archive)
        peer.kill_process()
        peer.start_process("--export-architecture", selection)
        require_export(peer, generation, archive, omitted)

        peer.stop_process()
        exit_code = peer.spawn_process("--export-architecture", "amd46").process.wait(30)
        assert exit_code == 78, f"exit code: expected 78, actual {exit_code}"
        assert (peer.export_directory / paths["amd64"]).exists()

        for selection, omitted in (("amd64,arm64", ""), ("arm64", "amd64")):
            peer.start_process("--export-architecture", selection)
            require_export(peer, generation, archive, omitted)
            peer.stop_process()
        return True, "each export had the selected architectures"


run_check(check_promise)
