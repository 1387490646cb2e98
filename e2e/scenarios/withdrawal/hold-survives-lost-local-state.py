#!/usr/bin/env python3
"""A hold lasts until `unhold`.

Trigger: a peer on hold loses peer.json and its backup. With --damaged both are overwritten, and with --without-catalog
the catalog is lost too, so that the held generation is unknown.
Expected: the peer stays on hold, shows no later generation, and follows the swarm after `unhold`.
The control loses no file.
"""
# variants: --damaged --without-catalog

from lib import IS_CONTROL

import json
import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster

LOST_NAMES = ["peer.json", "peer.json.backup", *(["catalog.db"] if "--without-catalog" in sys.argv else [])]


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("version", b"1")
        peer, held_generation = cluster.spawn_peer(), cluster.publish_archive()
        peer.wait_for_generation(held_generation)
        peer.run_command("hold")
        peer.stop_process()
        cluster.write_file("version", b"second")
        newest_generation = cluster.publish_archive()
        for name in [] if IS_CONTROL else LOST_NAMES:
            (peer.state_directory / name).unlink()
            if "--damaged" in sys.argv:
                (peer.state_directory / name).write_text("damaged")
        expected_generation = held_generation if (peer.state_directory / "catalog.db").exists() else 0
        for _ in range(2):  # The second start reads the file that the first has written.
            peer.stop_process()
            peer.spawn_process()
            wait_until(lambda: not peer.get_status()["starting"], "peer started", 60)
            status = peer.get_status()
            is_apt_on_hold = json.loads((peer.state_directory / "apt-overrides.json").read_text()).get("on_hold")
            if not status["on_hold"] or not is_apt_on_hold or status["generation"] != expected_generation:
                return False, f"on_hold={status['on_hold']} generation={status['generation']}; for apt: on_hold={is_apt_on_hold}"
        peer.run_command("unhold")
        peer.wait_for_generation(newest_generation)
        return True, "the hold lasted until unhold"


run_check(check_promise)
