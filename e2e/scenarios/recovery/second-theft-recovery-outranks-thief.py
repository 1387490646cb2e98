#!/usr/bin/env python3
"""P2: a thief's numbers cannot block a second recovery on one day, and no peer's generation decreases.

Trigger: after a recovery from a theft, the new key is stolen too. The thief publishes with clocks that are 40 years
ahead, only to a peer and to copies of the servers. The operator repeats "rotate-key --offline --stolen".
Expected: the peer advances to the recovery's generation and refuses the forged package. With --released, it runs the previous release.
With --online, the second rotation omits --offline.
With --lost-recoveries, a joint restore then loses both recoveries, and the peer advances to the next one too.
With --lost-record, the root key's record is lost as well, so that one has a lower epoch. The peer keeps its generation,
refuses release files and raises the alert, until the recovery is repeated. With --lost-record-order, that generation must
be higher nevertheless. The control has no thief.
"""
# variants: --released --online --lost-recoveries --lost-record --lost-record-order
# expected-failure --lost-record-order: after the restore, generation \d+ was acknowledged after \d+
from lib import IS_CONTROL
import os
import sys
from lib.check import run_check, try_wait_until
from lib.clock import set_clock_offset
from lib.cluster import create_cluster

BASE, YEAR_S = [("base", "1", 5000)], 365 * 86_400


def check_promise():
    with create_cluster() as cluster:
        def recover_from_theft(name, flags=("--offline", "--stolen")):
            cluster.origin.stop_process()
            cluster.rotate_key(*flags).check_returncode()
            cluster.origin.start_process()
            return cluster.publish_suite(BASE + [(name, "1", 5000)])

        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE)
        first_backups = {server: path.rename(f"{path}-first") for server, path in cluster.back_up_servers().items()}
        peer = cluster.start_peer(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if "--released" in sys.argv else None)
        shown_generation = recover_from_theft("first")
        if not IS_CONTROL:
            backups = cluster.back_up_servers()
            for server in backups:
                set_clock_offset(server.process, 40 * YEAR_S)
            shown_generation = cluster.publish_suite(BASE + [("forged", "1", 5000)])
            assert shown_generation % 10**8 > 8 * 10**7, f"the thief's generation {shown_generation} is not far ahead"
            peer.wait_for_status("generation", shown_generation)
            peer.run_command("get", "pool/forged_1_all.deb")
            peer.stop_process()
            cluster.restore_servers(backups)
        generation = recover_from_theft("second", ["--stolen"]) if "--online" in sys.argv else recover_from_theft("second")
        if generation <= shown_generation:
            return False, f"generation {generation} was acknowledged after {shown_generation}"
        if not IS_CONTROL:
            peer.start_process()
        peer.wait_for_status("generation", generation)
        forged_status = peer.fetch_response("pool/forged_1_all.deb")[0]
        holds = forged_status == 404
        description = f"generation {generation} follows {shown_generation}; the forged package gets {forged_status}"
        if not any(argument.startswith("--lost-") for argument in sys.argv):
            return holds, description

        peer.stop_process()
        cluster.restore_servers(first_backups)
        if "--lost-recoveries" not in sys.argv:
            os.remove(f"{cluster.root_key_path}.last-rotation")
        restored_generation = recover_from_theft("third")
        if "--lost-record-order" in sys.argv:
            return restored_generation > generation, f"after the restore, generation {restored_generation} was acknowledged after {generation}"
        peer.start_process()
        if "--lost-recoveries" in sys.argv:
            release = (cluster.archive_directory / "dists/stable/Release").read_bytes()
            is_current = try_wait_until(lambda: peer.fetch_response("dists/stable/Release") == (200, release), 15)
            return holds and restored_generation > generation and is_current and not cluster.list_alerts(), (
                f"{description}; after the restore, generation {restored_generation}; the peer serves it: {is_current}")
        has_alert = try_wait_until(lambda: peer.get_status()["conflicting_generation"], 15)
        observed = peer.get_status()["generation"], peer.fetch_response("dists/stable/Release")[0]
        peer.wait_for_status("generation", recover_from_theft("fourth"))
        return holds and has_alert and observed == (generation, 503), (
            f"{description}; after the restore, alert: {has_alert}; generation and status of Release: {observed}")


run_check(check_promise)
