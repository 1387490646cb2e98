#!/usr/bin/env python3
"""P1: if a joint restore also reverts every clock, piece numbers can repeat, but no node serves wrong bytes.

Trigger: the swarm is 3 years old, so its number clock is slow. The origin and the trackers are restored while the only
peer with the newest head is stopped, and their clocks are set back to the time of that head's publish.
Expected: the returning peer serves each package's own bytes or refuses it, and the alert is raised. After
"rotate-key --stolen" and a publish, it serves the new package. The control's clocks stay right, and no number repeats.
With --unique-numbers, no number may repeat with reverted clocks either.
"""
# variants: --unique-numbers
# expected-failure --unique-numbers: the new package starts \d+ piece numbers after the lost ones
# slow
from lib import IS_CONTROL
import re
import sys
import time
from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.clock import set_clock_offset
from lib.cluster import create_cluster

BASE, AGE_S, SIZES = [("base", "1", 5000)], 3 * 365 * 86_400, {"lost": 30_000_000, "second": 900_000}
# The dry run after the step can wait 10 s for peers.
LEAD_TIME_S = 20
# The clock needs 4.7 s for the piece numbers of these packages.
LOST_PACKAGES = [("lost", "1", SIZES["lost"]), ("lost-b", "1", SIZES["lost"]), ("lost-c", "1", SIZES["lost"])]


def check_promise():
    with create_cluster() as cluster:
        def fetch_package(name):
            status, body = peer.fetch_response(f"pool/{name}_1_all.deb")
            return "refused" if status != 200 else "right" if body == generate_content((name, "1"), SIZES[name]) else "wrong"

        cluster.initialize_swarm(has_mirror=False)
        creation_time = int(time.time() - AGE_S)
        for path in cluster.swarm_path, cluster.origin.state_directory / "swarm.toml":
            path.write_text(re.sub(r"sequence = \d+", f"sequence = {creation_time * 100}", path.read_text()))
        cluster.start_servers()
        cluster.publish_suite(BASE)
        backups = cluster.back_up_servers()
        peer = cluster.start_peer()
        peer.wait_for_status("generation", cluster.publish_suite(BASE + LOST_PACKAGES))
        assert fetch_package("lost") == "right"
        lost_files = [entry for path, entry in peer.list_files().items() if path.startswith("pool/lost")]
        peer.run_command("get", *(entry["path"] for entry in lost_files))
        peer.stop_process()

        cluster.restore_servers(backups)
        packages = BASE + [("second", "1", SIZES["second"])]
        cluster.write_archive(packages)
        cluster.origin.run_command("publish", "--dry-run", cluster.archive_directory)  # It waits for peers.
        first_number = min(entry["first_piece_number"] for entry in lost_files)
        if not IS_CONTROL:
            # This is the inverse of the number clock.
            lost_time = creation_time + (first_number / 0.9e12) ** 2 * 50 * 365 * 86_400
            offset_s = round(lost_time - LEAD_TIME_S - time.time())
            for server in backups:
                set_clock_offset(server.process, offset_s)
            # The voters detect the step now. During the publish, that would restart it at a later time.
            cluster.origin.run_command("publish", "--dry-run", cluster.archive_directory)
            print(f"the dry run ended {lost_time - offset_s - time.time():.1f} s before the lost publish")
            time.sleep(max(0, lost_time + 0.3 - offset_s - time.time()))
        generation = cluster.publish_suite()
        new_peer = cluster.start_peer()
        new_peer.wait_for_status("generation", generation)
        offset = new_peer.list_files()["pool/second_1_all.deb"]["first_piece_number"] - first_number
        is_repeated = 0 <= offset < sum(entry["piece_count"] for entry in lost_files)
        description = f"the new package starts {offset} piece numbers after the lost ones"
        if "--unique-numbers" in sys.argv:
            return not is_repeated, description
        assert is_repeated != IS_CONTROL, description
        peer.start_process()
        has_alert = try_wait_until(cluster.list_alerts, 15 if is_repeated else 1)
        results = [fetch_package(name) for name in SIZES]

        cluster.origin.stop_process()
        cluster.rotate_key("--stolen").check_returncode()
        cluster.origin.start_process()
        peer.wait_for_status("generation", cluster.publish_suite(packages))
        results.append(fetch_package("second"))
        return "wrong" not in results and results[-1] == "right" and has_alert == is_repeated, (
            f"alert: {has_alert}; the lost package, and the new one before and after the remedy: {results}")


run_check(check_promise)
