#!/usr/bin/env python3
"""REC2: `serve` starts from a backup that omits its copy of the upstream, which the origin's store can replace.

Trigger: `upstream/objects` is deleted while `serve` is stopped. Expected: `serve` starts. The control deletes only the files in it.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("base", "1", 5000)])
        serve = site.serve.start_process()
        site.wait_for_release()
        serve.stop_process()
        shutil.rmtree(serve.state_directory / "upstream/objects")
        if IS_CONTROL:
            (serve.state_directory / "upstream/objects").mkdir()
        serve.spawn_process()
        has_exited = try_wait_until(lambda: not serve.is_running, 5)
        return not has_exited, f"serve has exited: expected False, actual {bool(has_exited)}; {serve.find_log_lines('^pkgswarm serve')}"


run_check(check_promise)
