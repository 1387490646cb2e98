#!/usr/bin/env python3
"""A held replica whose export shows the roster of a later key stays complete, and reports an undo.

Trigger: the operator publishes, rotates the signing key, withdraws a package, and undoes that. Meanwhile the held
replica restarts, and verify repairs each of its exported states.
Expected: a peer that reaches only the replica's web server learns the withdrawal, the undo and, after unhold, the
newest generation. The control omits the rotation.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

PACKAGE_PATH, OTHER_PATH = "pool/bad_1_all.deb", "pool/good_1_all.deb"
PACKAGES = [("bad", "1", 5000), ("good", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite(PACKAGES)
        replica, peer = cluster.start_exporter(), cluster.start_peer("--poll-interval", "1s")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        cluster.mirror.directory = replica.export_directory
        peer.run_command("get", PACKAGE_PATH, OTHER_PATH)
        peer.stop_process()
        replica.run_command("hold")
        cluster.publish_suite([*PACKAGES, ("hello", "1", 5000)])
        if not IS_CONTROL:
            cluster.origin.stop_process()
            cluster.rotate_key().check_returncode()
            cluster.origin.start_process()
        generation = cluster.publish_suite()

        def check_isolated_peer(predicate):
            for daemon in [replica, cluster.origin, *cluster.trackers]:
                daemon.stop_process()
            peer.start_process()
            holds = try_wait_until(predicate, 30)
            peer.stop_process()
            cluster.start_servers()
            replica.start_process()
            return holds

        def has_status_codes(*expected):
            return tuple(peer.fetch_response(path)[0] for path in (PACKAGE_PATH, OTHER_PATH)) == expected

        cluster.origin.run_command("withdraw", PACKAGE_PATH)
        wait_until(lambda: not (replica.export_directory / PACKAGE_PATH).exists(), "the package has left the export")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        results = {"withdrawal": check_isolated_peer(lambda: has_status_codes(404, 200))}
        for name in ["state"] if IS_CONTROL else ["state", "export-head"]:
            replica.wait_for_status("exported_generation", cluster.compute_generation(1))
            state_path = replica.export_directory / ".pkgswarm" / name
            content = state_path.read_bytes()
            state_path.write_bytes(content[:-1])
            replica.run_command("verify")
            results[f"repair of {name}"] = try_wait_until(lambda: state_path.read_bytes() == content, 30)
        cluster.origin.run_command("withdraw", "--undo", PACKAGE_PATH)
        wait_until((replica.export_directory / PACKAGE_PATH).exists, "the package is exported again")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        results["undo"] = check_isolated_peer(lambda: has_status_codes(200, 200))
        replica.run_command("unhold")
        wait_until(lambda: replica.get_status().get("exported_generation", 0) >= generation, "the export has advanced")
        results["unhold"] = check_isolated_peer(lambda: peer.get_status()["generation"] >= generation)
        return all(results.values()), f"results: {results}"


run_check(check_promise)
