#!/usr/bin/env python3
"""P1 to P4: this release continues a swarm that an earlier one has operated, from its state directories alone.

Trigger: the earlier release publishes, withdraws a file, changes the roster, replaces a tracker and rotates its key. Every node is
killed, and starts with this release. The peers start first, without any server. A replica is then added, and the origin is destroyed.
Expected: the peers serve their live and retired files and refuse the withdrawn one. The roster and the piece numbers are
unchanged, and the replica and the export get every file. The control uses this release from the start.
"""
# variants: --0.1 --0.2 --0.2.1
from lib import IS_CONTROL

import os
import sys

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.network import allocate_address
from lib.replica import list_unserved_paths

VARIABLE_NAMES = {"--0.1": "PKGSWARM_0_1_BINARY", "--0.2": "PKGSWARM_0_2_BINARY", "--0.2.1": "PKGSWARM_0_2_1_BINARY"}
VARIABLE_NAME = next((name for flag, name in VARIABLE_NAMES.items() if flag in sys.argv), "PKGSWARM_RELEASED_BINARY")
WITHDRAWN_PATH = "pool/harmful_1_all.deb"


def check_promise():
    with start_cluster(binary_path=None if IS_CONTROL else os.environ[VARIABLE_NAME]) as cluster:
        origin, files = cluster.origin, {}

        def publish_version(version, peers):
            cluster.write_archive([("constant", "1", 7_000_000), ("harmful", "1", 1000), ("hello", str(version), 300_000)])
            generation = cluster.publish_archive()
            for path in "pool/constant_1_all.deb", f"pool/hello_{version}_all.deb":
                files[path] = (cluster.archive_directory / path).read_bytes()
                for peer in peers:
                    peer.wait_for_status("generation", generation, 120)
                    assert peer.fetch_file(path) == files[path]
            return generation

        def get_piece_number(peer):
            return peer.list_files()["pool/constant_1_all.deb"]["first_piece_number"]

        peers = desktop, exporter = cluster.start_peer(), cluster.start_exporter()
        publish_version(1, peers)
        desktop.fetch_file(WITHDRAWN_PATH)
        origin.run_command("withdraw", WITHDRAWN_PATH)
        cluster.change_roster("add-mirror", "http://127.0.0.9:9")
        cluster.replace_tracker(0)
        publish_version(2, peers)
        origin.stop_process()
        cluster.rotate_key().check_returncode()
        origin.start_process()
        generation = publish_version(3, peers)
        roster, piece_number = origin.get_roster(), get_piece_number(desktop)
        for node in cluster.nodes:
            node.kill_process()
            node.binary_path = cluster.binary_path = cluster.tested_binary_path

        observed = {}
        for peer in peers:
            peer.start_process()
            observed[f"{peer.name} generation"] = peer.get_status()["generation"] == generation
            observed[f"{peer.name} files"] = all(peer.fetch_response(path) == (200, content) for path, content in files.items())
            observed[f"{peer.name} withdrawal"] = peer.fetch_response(WITHDRAWN_PATH)[0] in (404, 410)
            peer.stop_process()
        cluster.start_servers()
        observed["roster"] = all(origin.get_roster()[key] == value for key, value in roster.items() if key != "sequence")
        observed["origin files"] = not list_unserved_paths(origin, files)

        key_path = cluster.directory / "replica.key"
        replica = cluster.create_replica("replica", allocate_address(), key_path)
        origin.try_command("roster", "add-replica", replica.address, "--key", key_path)  # This only creates the key.
        replica.start_process()
        cluster.change_roster("add-replica", replica.address, "--key", key_path)
        new_generation = publish_version(4, [])
        origin.kill_process()
        # The replica answers 503 until it has read the retired lists.
        observed["replica files"] = try_wait_until(lambda: not list_unserved_paths(replica, files), 15)
        new_peer = cluster.start_peer()
        wait_until(lambda: new_peer.get_status()["generation"] == new_generation, "the new peer has the generation", 60)
        observed["numbers"] = new_generation > generation and get_piece_number(new_peer) == piece_number
        observed["new peer withdrawal"] = new_peer.fetch_response(WITHDRAWN_PATH)[0] in (404, 410)
        exporter.start_process().wait_for_export(new_generation)
        observed["export"] = all(read_if_present(exporter.export_directory / path) == content for path, content in files.items())
        observed["logs"] = not any(node.find_log_lines("damaged|panic") for node in cluster.nodes) and not cluster.list_alerts()
        return all(observed.values()), f"failed checks: {[name for name, holds in observed.items() if not holds]}"


run_check(check_promise)
