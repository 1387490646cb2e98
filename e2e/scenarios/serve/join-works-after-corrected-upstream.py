#!/usr/bin/env python3
"""Machines can join while the first download runs, also after a wrong `--upstream` was corrected (SRV1, upstream.md "Start").

Trigger: the first start has a misspelled URL. The second has the right one, as "Repeat this command if a flag is wrong" advises.
Expected: `join` succeeds during the download. The control's first start has the right URL.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 2_000_000)])
        site.upstream.response_bytes_per_second = 10_000
        site.serve.start_process(*([] if IS_CONTROL else ["--upstream", site.upstream.url + "/debain"])).stop_process()
        site.serve.start_process()
        wait_until(lambda: site.get_status()["remaining_bytes"] and not site.get_status()["errors"], "the download runs", 30)
        try_wait_until(lambda: site.serve.get_roster()["mirrors"] == [site.upstream.url], 10, 0.5)
        result = site.run_join(site.create_machine("machine"), site.serve.url, answer="yes\n")
        return result.returncode == 0, f"join exits {result.returncode}: {result.stdout.split('[y/N]')[-1].strip()}"


run_check(check_promise)
