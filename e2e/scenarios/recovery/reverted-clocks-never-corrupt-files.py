#!/usr/bin/env python3
"""P1, O4: if a joint restore also reverts every clock, piece numbers can repeat, but no node serves wrong bytes.

Trigger: the swarm is 3 years old, so its number clock is slow. The origin and the trackers are restored while the only
peer with the newest head is stopped, and their clocks are set back to the time of that head's publish.
Expected: the returning peer serves each package's own bytes or refuses it, and the alert is raised. After
"rotate-key --stolen" and a publish, it serves the new package. The control's clocks stay right, and no number repeats.
"""
from lib import IS_CONTROL
import re
import time
from lib.cluster import generate_content
from lib.core import set_clock_offset
from lib.operations import is_reached, run_scenario

BASE, AGE_S, SIZES = [("base", "1", 5000)], 3 * 365 * 86_400, {"lost": 80_000_000, "second": 900_000}


def check_promise(swarm):
    def fetch_package(name):
        status, body = peer.fetch_file(f"pool/{name}_1_all.deb")
        return "refused" if status != 200 else "right" if body == generate_content((name, "1"), SIZES[name]) else "wrong"

    swarm.create_swarm(has_mirror=False)
    for path in swarm.swarm_path, swarm.origin.state_directory / "swarm.toml":
        path.write_text(re.sub(r"sequence = \d+", f"sequence = {int(time.time() - AGE_S) * 100}", path.read_text()))
    swarm.start_servers()
    swarm.publish_archive(BASE)
    backups = swarm.back_up_servers()
    peer = swarm.start_peer()
    swarm.origin.run_command("publish", "--dry-run", swarm.archive_directory)  # It waits for peers.
    swarm.write_archive(BASE + [("lost", "1", SIZES["lost"])])
    lost_time = time.time()  # The clock needs the next 4 s for the package's piece numbers.
    peer.wait_for_status("generation", swarm.publish_archive())
    assert fetch_package("lost") == "right"
    lost = peer.list_files()["pool/lost_1_all.deb"]
    peer.stop_process()

    swarm.restore_servers(backups)
    packages = BASE + [("second", "1", SIZES["second"])]
    swarm.write_archive(packages)
    swarm.origin.run_command("publish", "--dry-run", swarm.archive_directory)
    for server in [] if IS_CONTROL else backups:
        set_clock_offset(server.process, round(lost_time + 2 - time.time()))
    generation = swarm.publish_archive()
    new_peer = swarm.start_peer()
    new_peer.wait_for_status("generation", generation)
    offset = new_peer.list_files()["pool/second_1_all.deb"]["first_piece_number"] - lost["first_piece_number"]
    is_repeated = 0 <= offset < lost["piece_count"]
    assert is_repeated != IS_CONTROL, f"the new package starts {offset} piece numbers after the lost one"
    peer.start_process()
    has_alert = is_reached(swarm.list_alerts, 15 if is_repeated else 1)
    results = [fetch_package(name) for name in SIZES]

    swarm.origin.stop_process()
    swarm.rotate_key("--stolen").check_returncode()
    swarm.origin.start_process()
    peer.wait_for_status("generation", swarm.publish_archive(packages))
    results.append(fetch_package("second"))
    return "wrong" not in results and results[-1] == "right" and has_alert == is_repeated, (
        f"alert: {has_alert}; the lost package, and the new one before and after the remedy: {results}")


run_scenario(check_promise)
