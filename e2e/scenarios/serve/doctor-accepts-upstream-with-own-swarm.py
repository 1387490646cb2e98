#!/usr/bin/env python3
"""`mirrors` shows each mirror's generation, and `doctor` warns only of a mirror that is unreachable, unknown or behind (MON5, MON10).

Trigger: the upstream of `serve` is the archive of another swarm, such as the distribution's own, so it has that swarm's .pkgswarm/state.
Expected: the upstream has the current generation, by its release file. The control's upstream has no .pkgswarm/.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check
from lib.cluster import create_cluster, start_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with start_cluster(has_mirror=True) as distribution, create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 5000)])
        distribution.archive_directory = site.archive.directory
        if not IS_CONTROL:
            distribution.publish_once()
        site.serve.start_process()
        site.wait_for_release()
        mirror, = json.loads(site.serve.run_command("mirrors", "--json"))
        expected = site.serve.get_status()["generation"]
        return mirror["generation"] == expected, f"generation: expected {expected}, actual {mirror['generation']}; error: {mirror.get('error', '')[:70]}"


run_check(check_promise)
