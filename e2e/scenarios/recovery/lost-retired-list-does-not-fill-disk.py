#!/usr/bin/env python3
"""After a publish has failed on a full disk, one that fits succeeds.

Trigger: the origin has lost catalog.db, and neither it nor the tracker has the retired list.
Control: it has lost nothing.
Expected: the imports of the failed publish are deleted, and a retired index's content is not.
With --unchanged, the disk has room, and the unchanged archive is published.
"""
# variants: --unchanged

from lib import IS_CONTROL

import hashlib
import sys
import time

from lib.archive import generate_content, write_suite
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk

INDEX_PATH = "dists/stable/main/binary-amd64/Packages"


def delete_last_index_object(cluster):
    """A head ends with the retired list of its last section."""
    state = (cluster.origin.state_directory / "state").read_bytes()
    names = (path.name for path in (cluster.origin.state_directory / "store/blobs").iterdir())
    name = max(names, key=lambda candidate: state.rfind(bytes.fromhex(candidate)))
    for path in list(cluster.directory.rglob(f"*{name[4:]}")):
        path.unlink()


def check_promise():
    with start_cluster(tracker_count=1, origin_arguments=("--delta-threads", "0")) as cluster:
        origin, tracker = cluster.origin, cluster.trackers[0]
        move_to_small_disk(origin, 60_000_000)
        index_hashes = []
        for version in "12":
            (cluster.archive_directory / "pool/hello_1_all.deb").unlink(missing_ok=True)
            write_suite(cluster.archive_directory, [("hello", version, 1000)])
            cluster.publish_once()
            index_hashes.append(hashlib.sha256((cluster.archive_directory / INDEX_PATH).read_bytes()).hexdigest())
        if not IS_CONTROL:
            origin.kill_process()
            tracker.kill_process()
            (origin.state_directory / "catalog.db").unlink()
            delete_last_index_object(cluster)
            tracker.restart_process()
            origin.restart_process()
            wait_until(lambda: "retired paths are not recovered" in origin.log_path.read_text(), "a retired list is lost", 40)
        if "--unchanged" in sys.argv:
            exit_codes = [cluster.try_publish().returncode for _ in range(2)]
            return exit_codes == [0, 0], f"two publishes of the unchanged archive exited {exit_codes}"
        paths = [f"large/{number}" for number in range(20)]
        for path in paths:
            cluster.write_file(path, generate_content(path, 4_000_000))
        refusal = cluster.try_publish()
        assert refusal.returncode, "80 MB fitted into 60 MB"
        for path in paths:
            (cluster.archive_directory / path).unlink()
        time.sleep(2)  # The collection follows the publish.
        cluster.write_file("other", generate_content("other", 25_000_000))
        exit_code = cluster.try_publish().returncode
        retired_hash = index_hashes[0]
        status_code = origin.fetch_response(f".pkgswarm/objects/{retired_hash[:2]}/{retired_hash}", timeout_s=60)[0]
        return exit_code == 0 and status_code == 200 and "min-free-space" not in refusal.stderr, (
            f"the next publish exited {exit_code}; retired content: {status_code}; refusal: {refusal.stderr.strip()[-120:]}")


run_check(check_promise)
