#!/usr/bin/env python3
"""The example alerts about the swarm fire in a Prometheus that has the scrape configuration of the monitoring guide.

Trigger: a tracker and a mirror are down, a mirror and a held peer lack a publish of nine hours ago, and servers send everything.
The script shortens only the scrape interval and each rule's `for`.
Expected: exactly those alerts fire. The control has none of these problems, and no alert.
"""
from lib import IS_CONTROL

import json
import pathlib
import re
import subprocess

from lib.check import run_check, try_wait_until, wait_until
from lib.clock import set_clock_offset
from lib.cluster import create_cluster
from lib.httpclient import fetch_url
from lib.network import allocate_address

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[3]
EXPECTED_ALERTS = set() if IS_CONTROL else {
    "PkgswarmLowPeerShare", "PkgswarmTrackerUnreachable", "PkgswarmMirrorUnreachable", "PkgswarmMirrorBehind", "PkgswarmSlowSpread"}


def start_prometheus(cluster, configuration):
    """Returns a function that returns the data of one API request."""
    rules = (SOURCE_DIRECTORY / "packaging/prometheus/alerts.yml").read_text()
    (cluster.directory / "alerts.yml").write_text(re.sub(r"(?m)^( +for:) \w+$", r"\1 0s", rules))
    configuration = configuration.replace("/usr/share/doc/pkgswarm/examples", str(cluster.directory))
    (cluster.directory / "prometheus.yml").write_text("global: {scrape_interval: 1s, evaluation_interval: 1s}\n" + configuration)
    address = allocate_address()
    with open(cluster.directory / "prometheus.log", "wb") as log_file:
        process = subprocess.Popen(["prometheus", f"--config.file={cluster.directory}/prometheus.yml", f"--web.listen-address={address}",
                                    f"--storage.tsdb.path={cluster.directory}/prometheus"], stderr=log_file)
    cluster.exit_stack.callback(process.kill)

    def query_api(path):
        status, body = fetch_url(f"http://{address}/api/v1/{path}")
        if status != 200:
            raise RuntimeError(f"{path}: status {status}")
        return json.loads(body)["data"]

    return query_api


def check_promise():
    configuration = re.search(r"(?s)```yaml\n(.*?)```", (SOURCE_DIRECTORY / "docs/guides/monitoring.md").read_text())[1]
    with create_cluster() as cluster:
        query_api = start_prometheus(cluster, configuration)
        cluster.initialize_swarm(mirror_urls=[] if IS_CONTROL else [f"http://{allocate_address()}"])
        targets = re.findall(r"127\.0\.0\.1:\d+", configuration)
        for server, target in zip((cluster.trackers[0], cluster.origin), targets, strict=True):
            server.arguments = (*server.arguments, "--metrics-listen", target)
        cluster.start_servers()
        generation = cluster.publish_suite([("hello", "1", 500_000)])
        wait_until(lambda: query_api("query?query=pkgswarm_origin_report_server_bytes_total")["result"], "the origin is scraped", 60)
        if not IS_CONTROL:
            peer = cluster.start_peer()
            peer.wait_for_generation(generation)
            peer.fetch_file("pool/hello_1_all.deb")
            peer.run_command("hold")
            cluster.publish_suite([("hello", "2", 500_000)], synchronizes_mirror=False)
            unscraped_tracker = next(tracker for tracker in cluster.trackers[1:] if tracker.address != peer.get_status()["tracker_address"])
            unscraped_tracker.kill_process()
            set_clock_offset(cluster.origin.process, 9 * 3600)
        cluster.origin.run_command("mirrors")  # The origin would ask them within a minute.
        wait_until(lambda: query_api("query?query=pkgswarm_origin_report_mirror_reachable")["result"], "the mirrors are scraped", 30)

        def list_alerts():
            return {alert["labels"]["alertname"] for alert in query_api("alerts")["alerts"] if alert["state"] == "firing"}

        try_wait_until(lambda: list_alerts() == EXPECTED_ALERTS, 40, 0.5)
        return list_alerts() == EXPECTED_ALERTS, f"alerts: expected {sorted(EXPECTED_ALERTS)}, actual {sorted(list_alerts())}"


run_check(check_promise)
