#!/usr/bin/env python3
"""`mirrors` shows whether each mirror answers and how far it lags, and `doctor` names the broken ones.

Trigger: mirrors are stale, refuse connections, never answer, fail with 500, serve a forged state, or lack `.pkgswarm`.
Expected: the state of each, within the timeout. The control has only a current mirror.
"""
from lib import IS_CONTROL

import json
import shutil
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.network import allocate_address


def check_promise():
    current, stale, without_metadata, stale_without_metadata = Mirror(), Mirror(), Mirror(), Mirror()
    silent, failing = Mirror(intercept=lambda handler: time.sleep(100)), Mirror(intercept=lambda handler: handler.send_content(500, b""))
    forged, refusing_url = Mirror(intercept=lambda handler: handler.send_content(200, b"generation 99")), f"http://{allocate_address()}"
    with start_cluster([current.url], tracker_count=1) as cluster:
        def copy_archive(mirror, *omitted_names):
            mirror.directory = cluster.directory / f"mirror{mirror.server_port}"
            shutil.copytree(cluster.archive_directory, mirror.directory, ignore=shutil.ignore_patterns(*omitted_names))

        current.directory = cluster.archive_directory
        first_generation = cluster.publish_suite([("hello", "1", 5000)])
        copy_archive(stale)
        copy_archive(stale_without_metadata, ".pkgswarm")
        cluster.publish_suite([("hello", "2", 5000)])
        generation = cluster.publish_suite([("hello", "3", 5000)])
        copy_archive(without_metadata, ".pkgswarm")
        expected = {current.url: (True, generation, 0)}
        if not IS_CONTROL:
            expected |= {stale.url: (True, first_generation, 2), without_metadata.url: (True, generation, 0),
                         stale_without_metadata.url: (True, first_generation, 2), forged.url: (True, 0, 3),
                         failing.url: (False, 0, 0), refusing_url: (False, 0, 0), silent.url: (False, 0, 0)}
        for url in list(expected)[1:]:
            cluster.change_roster("add-mirror", url)

        mirrors = json.loads(cluster.origin.run_command("mirrors", "--json"))
        actual = {mirror["url"]: (mirror["reachable"], mirror["generation"], mirror["missing_publish_count"]) for mirror in mirrors}
        findings = json.loads(cluster.origin.run_command("doctor", "--json"))
        print(cluster.origin.run_command("mirrors"))
        named_urls = {finding["message"].split()[0].rstrip(":") for finding in findings if finding["check"] == "mirror"}
        broken_urls = {url for url, (_, mirror_generation, _) in expected.items() if mirror_generation == 0}
        return (actual == expected and named_urls == broken_urls,
                f"mirrors: expected {expected}, actual {actual}; doctor: expected {broken_urls}, actual {named_urls}")


run_check(check_promise)
