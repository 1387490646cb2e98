#!/usr/bin/env python3
"""An operator who scrapes the origin and the trackers gets the metrics of the example alert PkgswarmLowPeerShare.

Trigger: no peer is scraped, because peers are other people's machines.
Expected: one of the targets exports each metric in the alert's expression. The control scrapes a peer too.
"""
from lib import IS_CONTROL

import pathlib
import re

from lib.check import run_check
from lib.cluster import create_cluster
from lib.httpclient import fetch_url
from lib.network import allocate_address

ALERTS_PATH = pathlib.Path(__file__).resolve().parents[3] / "packaging/prometheus/alerts.yml"


def check_promise():
    names = set(re.findall(r"pkgswarm_\w+", re.search(r"(?s)PkgswarmLowPeerShare(.*?)for:", ALERTS_PATH.read_text())[1]))
    assert names, "the alert names no metric"
    with create_cluster() as cluster:
        cluster.initialize_swarm(tracker_count=1)
        if IS_CONTROL:
            cluster.create_peer()
        for node in cluster.nodes:
            address = allocate_address()
            node.start_process("--metrics-listen", address)
            names -= set(re.findall(r"(?m)^\w+", fetch_url(f"http://{address}/-/metrics")[1].decode()))
        return not names, f"not scraped: {sorted(names)}"


run_check(check_promise)
