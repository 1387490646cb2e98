#!/usr/bin/env python3
"""SRV4: a restored `serve` keeps the published release whole while the upstream lacks one of its files.

Trigger: `serve` is restored from its keys and state, as the guide says. An exporting mirror has every file. The upstream has the same
release, and answers 404 for its Translation-en until `serve` has checked it once.
Expected: the origin and the export have that index, at the latest 15 s after the upstream has it again. The control restarts `serve` on its disk.
"""
from lib import IS_CONTROL

import shutil
import time

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

INDEX_PATH = "dists/stable/main/i18n/Translation-en.xz"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        serve = site.serve
        site.archive.write_suite([("base", "1", 5000)], indexes={"main/i18n/Translation-en": b"Package: base\n"})
        serve.start_process()
        site.wait_for_release()
        cluster.swarm_path = shutil.copy(serve.state_directory / "swarm.toml", cluster.directory)
        exporter = cluster.start_exporter()
        exporter.wait_for_export(serve.get_status()["generation"])
        serve.stop_process()
        if not IS_CONTROL:
            serve.restore_backup(serve.create_backup("backup", ("swarm.toml", "signing.key", "state", "trackers")))
            (serve.state_directory / "upstream").mkdir()
        site.upstream.intercept = lambda handler: "i18n" in handler.archive_path and handler.send_content(404, b"")
        serve.start_process()
        wait_until(lambda: len(serve.find_log_lines("upstream release is published")) > 1, "publish after the start", 60)
        site.upstream.intercept = lambda handler: False
        time.sleep(2)

        def observe_index():
            return serve.fetch_response(INDEX_PATH)[0], (exporter.export_directory / INDEX_PATH).exists()

        try_wait_until(lambda: observe_index() == (200, True), 15)
        actual = observe_index()
        return actual == (200, True), (f"status of {INDEX_PATH} at the origin, its presence in the export: expected (200, True), actual {actual}; "
                                       f"upstream status: {site.get_status()}")


run_check(check_promise)
