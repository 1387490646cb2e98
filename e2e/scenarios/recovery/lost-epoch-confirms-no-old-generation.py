#!/usr/bin/env python3
"""P6: a peer confirms no replaced generation, raises the alert, and "rotate-key --stolen" with a publish repairs it.

Trigger: after two "rotate-key --stolen" on one day, the origin and the trackers are restored from earlier backups, and the key is
rotated with --stolen again. A peer with the lost head was stopped meanwhile. Its epoch is above that of the new key.
Expected: it serves the new Release, or refuses with an alert. After the remedy it serves the new one, and no number is reused.
The control's earlier rotations are made without --stolen.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

BASE, RELEASE_PATH = [("base", "1", 5000)], "dists/stable/Release"


def publish_after_rotation(cluster, package_name, *arguments):
    cluster.origin.stop_process()
    cluster.rotate_key(*arguments).check_returncode()
    cluster.origin.start_process()
    return cluster.publish_suite(BASE + [(package_name, "1", 5000)])


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE)
        backups = cluster.back_up_servers()
        for package_name in "first", "second":
            lost_generation = publish_after_rotation(cluster, package_name, *([] if IS_CONTROL else ["--stolen"]))
        peer = cluster.start_peer()
        peer.wait_for_status("generation", lost_generation)
        lost_release = peer.fetch_response(RELEASE_PATH)
        assert lost_release[0] == 200
        hashes = {entry["first_piece_number"]: entry["sha256"] for entry in peer.list_files().values()}
        peer.stop_process()

        cluster.restore_servers(backups)
        publish_after_rotation(cluster, "third", "--stolen")
        answer = peer.start_process().fetch_response(RELEASE_PATH)
        alert = peer.get_status()["conflicting_generation"]
        generation = publish_after_rotation(cluster, "fourth", "--stolen")
        expected = 200, (cluster.archive_directory / RELEASE_PATH).read_bytes()
        is_current = try_wait_until(lambda: peer.fetch_response(RELEASE_PATH) == expected, 15)
        reused = sorted({entry["first_piece_number"] for entry in peer.list_files().values()
                         if hashes.get(entry["first_piece_number"], entry["sha256"]) != entry["sha256"]})
        is_right = answer != lost_release and (answer[0] == 200 or alert != 0)
        return is_right and is_current and not reused, (
            f"the peer on generation {lost_generation} answered {answer[0]} with alert {alert}; "
            f"it serves generation {generation} after the remedy: {is_current}; piece numbers with two contents: {reused}")


run_check(check_promise)
