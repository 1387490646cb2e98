#!/usr/bin/env python3
"""The origin completes an export that failed, so that mirrors announce the published generation.

Trigger: two trees alternate behind a symbolic link. The first tree's .pkgswarm/ is read-only during the publish
of generation 3. It becomes writable, and the operator withdraws a package. The mirror synchronizes, and the servers stop.
Expected: a new peer gets generation 3 and its package from the mirror. The control stays in the second tree.
With --retry, the operator repeats the publish. With --no-fault, .pkgswarm/ stays writable.
With --delete, the operator deletes .pkgswarm/ before the withdrawal.
"""
from lib import IS_CONTROL
import sys
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.process import format_output, run_command


def check_promise():
    with create_cluster() as cluster:
        def select_tree(name):
            run_command("ln", "-sfn", name, cluster.archive_directory)

        (cluster.directory / "first").mkdir()
        select_tree("first")
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000), ("bad", "1", 5000)])
        run_command("cp", "-a", cluster.directory / "first", cluster.directory / "second")
        select_tree("second")
        cluster.publish_suite([("hello", "2", 5000), ("bad", "1", 5000)])
        if not IS_CONTROL:
            select_tree("first")
        cluster.write_archive([("hello", "3", 5000), ("bad", "1", 5000)])
        metadata_directory = (cluster.archive_directory / ".pkgswarm").resolve()
        run_command("mount", "--bind", "-o", "rw" if "--no-fault" in sys.argv else "ro", metadata_directory, metadata_directory)
        result = cluster.origin.try_command("publish", cluster.archive_directory)
        run_command("umount", "--lazy", metadata_directory)
        print("publish:", format_output(result))
        if "--retry" in sys.argv:
            cluster.publish_suite()
        if "--delete" in sys.argv:
            run_command("rm", "-r", metadata_directory)
        cluster.origin.wait_for_status("generation", cluster.compute_generation(3), 5)
        withdrawal = cluster.origin.try_command("withdraw", "pool/bad_1_all.deb")
        withdrawal.check_returncode()
        print("withdraw:", format_output(withdrawal))
        for server in [cluster.origin, *cluster.trackers]:
            server.stop_process()
        cluster.synchronize_mirror()
        peer = cluster.start_peer()
        generation = wait_until(lambda: peer.get_status()["generation"], "the peer has a generation", 30)
        missing_paths = [path for path in peer.list_files()
                         if path.startswith("pool/hello") and not (cluster.mirror_directory / path).exists()]
        return generation == cluster.compute_generation(3) and peer.fetch_response("pool/hello_3_all.deb")[0] == 200, (
            f"publish of generation 3 exited {result.returncode}; the mirror announces generation {generation} and lacks {missing_paths}")


run_check(check_promise)
