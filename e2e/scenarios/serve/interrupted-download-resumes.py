#!/usr/bin/env python3
"""`serve` keeps its complete downloads through a kill and an outage, and replaces a copy that the disk has damaged.

Trigger: a kill while one package hangs, a restart while the upstream is down, and one changed byte in a stored package.
Expected: only the interrupted and the damaged package are requested twice. The control has no fault.
"""
from lib import IS_CONTROL

import threading

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

NAMES = ("damaged", "hanging", "intact")


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([(name, "1", 50_000) for name in NAMES])
        paths = {name: f"pool/main/{name}_1_amd64.deb" for name in NAMES}
        objects = {name: site.serve.state_directory / "upstream/objects" / compute_hash((site.archive.directory / path).read_bytes())
                   for name, path in paths.items()}
        if not IS_CONTROL:
            site.upstream.intercept = lambda handler: handler.archive_path == paths["hanging"] and threading.Event().wait()
            site.serve.start_process()
            wait_until(lambda: objects["damaged"].exists() and objects["intact"].exists() and len(site.list_package_requests()) == 3, "two packages are stored")
            site.serve.kill_process()
            objects["damaged"].write_bytes(b"x" + objects["damaged"].read_bytes()[1:])
            site.upstream.intercept = lambda handler: handler.send_content(503, b"")
        site.serve.start_process()
        if not IS_CONTROL:
            site.wait_for_error("503")
            site.upstream.intercept = lambda handler: False
        site.wait_for_release()
        actual = [site.list_package_requests().count(path) for path in paths.values()]
        expected = [1, 1, 1] if IS_CONTROL else [2, 2, 1]
        is_intact = site.serve.fetch_file(paths["damaged"]) == (site.archive.directory / paths["damaged"]).read_bytes()
        return actual == expected and is_intact, f"requests for {NAMES}: expected {expected}, actual {actual}; served intact: {is_intact}"


run_check(check_promise)
