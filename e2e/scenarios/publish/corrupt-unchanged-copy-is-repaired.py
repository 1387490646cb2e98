#!/usr/bin/env python3
"""A stored copy that rots after its import is never served, and is repaired while the archive has the file.

Trigger: the origin's copies of three unchanged packages rot, one after another.
Control: the copies stay intact.
Expected: a request, `publish --verify` and the periodic verification each repair one. The archive is then not needed.
"""

from lib import IS_CONTROL

import hashlib
import http.client

from lib.archive import write_suite
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import remove_tree

NAMES = ("request", "verify", "scrub")


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        write_suite(cluster.archive_directory, [(name, "1.0", 200_000) for name in NAMES])
        paths = {name: f"pool/{name}_1.0_all.deb" for name in NAMES}
        contents = {name: (cluster.archive_directory / path).read_bytes() for name, path in paths.items()}
        cluster.publish_once()
        wrong_responses = []

        def corrupt_copy(name):
            if not IS_CONTROL:
                origin.corrupt_stored_copy(contents[name])

        def is_served(name):
            try:
                status_code, body = origin.fetch_response(paths[name], timeout_s=60)
            except http.client.IncompleteRead as error:
                status_code, body = 0, error.partial
            if status_code in (0, 200) and not contents[name].startswith(body):
                wrong_responses.append(name)
            return (status_code, body) == (200, contents[name])

        def is_stored(name):
            pattern = f"store/blobs/{hashlib.sha256(contents[name]).hexdigest()}"
            return [path.read_bytes() for path in origin.state_directory.glob(pattern)] == [contents[name]]

        wait_until(lambda: all(map(is_stored, NAMES)), "the origin stores the packages")
        corrupt_copy("request")
        repairs = {"request": try_wait_until(lambda: is_served("request"), 30)}
        corrupt_copy("verify")
        cluster.write_file("README", b"verify")
        cluster.publish_once("--verify")
        repairs["verify"] = is_stored("verify")
        corrupt_copy("scrub")
        origin.arguments += ("--scrub-interval", "1s")
        origin.restart_process()
        repairs["scrub"] = try_wait_until(lambda: is_stored("scrub"), 30)
        remove_tree(cluster.archive_directory)
        is_complete = all(map(is_served, NAMES))
        return all(repairs.values()) and is_complete and not wrong_responses, (
            f"repaired: {repairs}; served without the archive: {is_complete}; wrong responses: {wrong_responses}")


run_check(check_promise)
