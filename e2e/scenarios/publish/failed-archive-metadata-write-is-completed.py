#!/usr/bin/env python3
"""B9, C7: the origin completes an export that failed, so that mirrors announce the published generation.

Trigger: two trees alternate behind a symbolic link. The first tree's .pkgswarm/ is read-only during the publish
of generation 3. It becomes writable, and the operator withdraws a package. The mirror synchronizes, and the servers stop.
Expected: a new peer gets generation 3 and its package from the mirror. The control stays in the second tree.
With --retry, the operator repeats the publish. With --no-fault, .pkgswarm/ stays writable.
With --delete, the operator deletes .pkgswarm/ before the withdrawal.
"""
from lib import IS_CONTROL
import sys
from lib.cluster import run_command, wait_until
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    def select_tree(name):
        run_command("ln", "-sfn", name, swarm.archive_directory)

    (swarm.directory / "first").mkdir()
    select_tree("first")
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000), ("bad", "1", 5000)])
    run_command("cp", "-a", swarm.directory / "first", swarm.directory / "second")
    select_tree("second")
    swarm.publish_archive([("hello", "2", 5000), ("bad", "1", 5000)])
    if not IS_CONTROL:
        select_tree("first")
    swarm.write_archive([("hello", "3", 5000), ("bad", "1", 5000)])
    metadata_directory = (swarm.archive_directory / ".pkgswarm").resolve()
    run_command("mount", "--bind", "-o", "rw" if "--no-fault" in sys.argv else "ro", metadata_directory, metadata_directory)
    result = swarm.origin.try_command("publish", swarm.archive_directory)
    run_command("umount", "--lazy", metadata_directory)
    print("publish:", format_output(result))
    if "--retry" in sys.argv:
        swarm.publish_archive()
    if "--delete" in sys.argv:
        run_command("rm", "-r", metadata_directory)
    swarm.origin.wait_for_status("generation", swarm.compute_generation(3), 5)
    withdrawal = swarm.origin.try_command("withdraw", "pool/bad_1_all.deb")
    withdrawal.check_returncode()
    print("withdraw:", format_output(withdrawal))
    for server in [swarm.origin, *swarm.trackers]:
        server.stop_process()
    swarm.synchronize_mirror()
    peer = swarm.start_peer()
    generation = wait_until(lambda: peer.get_status()["generation"], "the peer has a generation", 30)
    missing_paths = [path for path in peer.list_files()
                     if path.startswith("pool/hello") and not (swarm.mirror_directory / path).exists()]
    return generation == swarm.compute_generation(3) and peer.fetch_file("pool/hello_3_all.deb")[0] == 200, (
        f"publish of generation 3 exited {result.returncode}; the mirror announces generation {generation} and lacks {missing_paths}")


run_scenario(check_promise)
