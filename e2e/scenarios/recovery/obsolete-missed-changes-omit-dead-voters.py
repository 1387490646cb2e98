#!/usr/bin/env python3
"""A rotation keeps the swarm, and reverts no confirmed roster change.

Trigger: the root key's machine has no network, and keeps one working directory, as in "Rotate the signing key". A recovery from
a theft is refused for replaced voters, so missed-changes.json is copied there and the command is repeated. Later two more voters
are replaced, and a routine "rotate-key --offline" runs in that directory with the current swarm.toml and state.
Expected: the swarm keeps its voters, and the next publish succeeds.
The control deletes missed-changes.json on that machine after the recovery, which the guide does not ask for.
"""
from lib import IS_CONTROL
import shutil
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output, run_command

BASE = [("base", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin, offline_directory = cluster.origin, cluster.directory / "offline"
        offline_directory.mkdir()

        def rotate_offline(*arguments, extra_names=()):
            for name in ("swarm.toml", "state", *extra_names):
                shutil.copy(origin.state_directory / name, offline_directory)
            run_command(cluster.binary_path, "rotate-key", "--state-directory", offline_directory,
                        "--root-key", cluster.root_key_path, "--offline", *arguments)
            for name in ("signing.key", "state"):
                shutil.copy(offline_directory / name, origin.state_directory)

        cluster.publish_suite(BASE)
        backup = (origin.state_directory / "state").read_bytes()
        for index in (0, 1):
            cluster.replace_tracker(index)
        origin.stop_process()
        (origin.state_directory / "state").write_bytes(backup)
        rotate_offline("--stolen")
        origin.spawn_process().process.wait(40)
        rotate_offline("--stolen", extra_names=["missed-changes.json"])
        origin.start_process()
        cluster.publish_suite(BASE + [("first", "1", 5000)])
        if IS_CONTROL:
            (offline_directory / "missed-changes.json").unlink()

        for index in (0, 1):
            cluster.replace_tracker(index)
        origin.stop_process()
        rotate_offline()
        origin.start_process()
        cluster.write_archive(BASE + [("second", "1", 5000)])
        result = origin.try_command("publish", cluster.archive_directory)
        running = {tracker.address for tracker in cluster.trackers}
        dead_count = sum(tracker["address"] not in running for tracker in origin.get_roster()["tracker"])
        return result.returncode == 0 and dead_count == 0, (
            f"the released roster has {dead_count} replaced voters; the running trackers vote: "
            f"{[tracker.get_status()['voting'] for tracker in cluster.trackers]}; publish {format_output(result, 140)}")


run_check(check_promise)
