#!/usr/bin/env python3
"""A new `--upstream` replaces the swarm's mirror, and a replaced mirror keeps its rate (upstream.md "Settings", PUB19).

Trigger: the operator limits the upstream's rate, and later restarts `serve` with another URL of it.
Expected: the roster still has the rate. The control runs `roster replace-mirror` first.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.mirror import Mirror
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 5000)])
        site.serve.start_process()
        site.wait_for_release()
        cluster.change_roster("set-mirror-rate", site.upstream.url, "1MB/s")
        new_url = Mirror(site.archive.directory).url
        if IS_CONTROL:
            cluster.change_roster("replace-mirror", site.upstream.url, new_url)
        site.serve.stop_process()
        site.serve.start_process("--upstream", new_url).wait_for_status("publish_total", 1)
        roster = site.serve.get_roster()
        rates = roster.get("mirror-rates")
        return rates == {new_url: 1_000_000}, f"mirrors {roster['mirrors']}; rates: expected 1000000, actual {rates}"


run_check(check_promise)
