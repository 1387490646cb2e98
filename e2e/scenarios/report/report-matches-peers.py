#!/usr/bin/env python3
"""`report` has the sums of all machines' figures within 20 s, by server, and without those of replicas and exporting mirrors.

Trigger: three peers get a package through the gateway or with `get`, and one rebuilds its successor from a delta.
Expected: the sums of their statuses, a wait for each download, and the seeder's upload. The control has no servers besides the origin.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, publish_packages
from lib.package import build_version, install_packages
from lib.report import compare_report, get_report


def check_promise():
    with start_cluster(origin_arguments=DELTA_TIMEOUT_ARGUMENTS, has_mirror=True, replica_count=0 if IS_CONTROL else 2) as cluster:
        old_package, new_package = (build_version(cluster.directory, "hello", version, 2_000_000, 20_000) for version in "12")
        other_package = build_version(cluster.directory, "other", "1", 3_000_000, 10)
        publish_packages(cluster, [old_package, other_package])
        generation = publish_packages(cluster, [new_package, other_package])["generation"]
        cluster.synchronize_mirror()
        status_path = install_packages(cluster.directory / "root", [old_package])
        peers = [cluster.start_peer("--dpkg-status", status_path, "--deltas", "always"), cluster.start_peer(), cluster.start_peer()]
        for peer in peers:
            peer.wait_for_generation(generation)
        package_bytes = len(peers[0].fetch_file(new_package.archive_path)) + len(peers[1].fetch_file(other_package.archive_path))
        peers[2].run_command("get", other_package.archive_path)
        package_bytes += other_package.file_path.stat().st_size
        peers[2].fetch_file("dists/stable/Release")
        if not IS_CONTROL:
            cluster.start_exporter().wait_for_export(generation)

        statuses = [peer.get_status() for peer in peers]
        expected = {field: sum(status[field] for status in statuses) for field in ("bytes_from_peers", "bytes_saved_with_deltas")}
        assert expected["bytes_saved_with_deltas"] > 1_000_000, statuses
        mirror_bytes, origin_bytes = (sum(status[field] for status in statuses) for field in ("bytes_from_mirrors", "bytes_from_origin"))
        matches, observation = compare_report(cluster, {**expected, "package_bytes": package_bytes, "online_peer_count": 3,
                                                        "bytes_from_servers": mirror_bytes + origin_bytes, "excluded_bytes": 0})
        if not matches:
            return False, observation
        wait_until(lambda: get_report(cluster)["wait_seconds"]["sample_count"] >= 3, "every wait is counted", 20)
        upload_bytes = max(peer.get_status()["bytes_uploaded"] for peer in peers)
        wait_until(lambda: get_report(cluster)["daily_upload_bytes"]["p99"] >= 0.9 * upload_bytes, "the largest upload is counted", 30)
        report, text = get_report(cluster), cluster.origin.run_command("report")
        print(text)
        bytes_by_url = report["server_bytes_by_url"]
        actual = (bytes_by_url.get(cluster.mirror.url, 0), "other" in bytes_by_url, report["wait_seconds"]["sample_count"],
                  report["daily_upload_bytes"]["p99"] <= 1.1 * upload_bytes, "Saved with deltas" in text)
        expected_values = (mirror_bytes, False, 3, True, True)
        return actual == expected_values, f"mirror bytes, other servers, waits, upload, text: expected {expected_values}, actual {actual}"


run_check(check_promise)
