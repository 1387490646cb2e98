#!/usr/bin/env python3
"""A publish omits a withdrawn file with a warning, and does not fail because of it.

Trigger: a package is withdrawn after a publish has started, and before that publish reads it.
With --imported, the publish has copied the package, and is still reading an index. --undo also undoes that withdrawal.
Expected: the publish exits 0. It omits the package with a warning, or has it after the undo.
In the control the withdrawal precedes the publish.
"""
# variants: --imported --undo
from lib import IS_CONTROL
import concurrent.futures
import hashlib
import sys
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.disk import block_opens
from lib.process import format_output

PATH = "pool/bad_1_all.deb"
IS_UNDONE = "--undo" in sys.argv
IS_IMPORTED = IS_UNDONE or "--imported" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin = cluster.origin
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.write_archive([("hello", "2", 5000), ("bad", "1", 5000)])
        content_hash = hashlib.sha256((cluster.archive_directory / PATH).read_bytes()).hexdigest()

        def change_withdrawals():
            origin.run_command("withdraw", content_hash)
            if IS_UNDONE:
                origin.run_command("withdraw", "--undo", content_hash)

        if IS_CONTROL:
            change_withdrawals()
        blocked_path = cluster.archive_directory / ("dists/stable/main/binary-amd64/Packages.gz" if IS_IMPORTED else PATH)
        with concurrent.futures.ThreadPoolExecutor() as executor, block_opens(blocked_path) as is_blocked:
            publish = executor.submit(origin.try_command, "publish", cluster.archive_directory)
            wait_until(is_blocked, "the publish reads the archive", 60)
            if not IS_CONTROL:
                if IS_IMPORTED:
                    wait_until(lambda: any(origin.state_directory.rglob(f"{content_hash}*")), "the package is imported", 60)
                change_withdrawals()
        result = publish.result()
        statuses = [origin.fetch_response(path)[0] for path in ("pool/hello_2_all.deb", PATH)]
        has_warning = f"{PATH} is withdrawn and was omitted" in result.stderr
        return (result.returncode, statuses, has_warning) == (0, [200, 200 if IS_UNDONE else 404], not IS_UNDONE), (
            f"the other and the withdrawn package get {statuses}; publish {format_output(result)}")


run_check(check_promise)
