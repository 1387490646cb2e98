#!/usr/bin/env python3
"""EXP3, EXP7: an export that has dropped a withdrawn package does not get it back from a backup of the peer's state directory.

Trigger: default settings. hello 1 is withdrawn and replaced, 40 publishes follow, the mirror is synchronized, and the withdrawal expires.
The exporting peer's state directory is then restored from a backup that precedes the withdrawal.
Expected: the export lacks the package. In the control, the withdrawal does not expire.
"""
from lib import IS_CONTROL

import time

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import publish_version


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        (path, content), = publish_version(cluster, 1).items()
        exporter = cluster.start_exporter(name="exporter")
        exporter.wait_for_export(origin.get_status()["generation"])
        exporter.stop_process()
        backup_directory = exporter.create_backup("backup")
        exporter.start_process()
        origin.run_command("withdraw", path)
        for version in range(2, 42):
            publish_version(cluster, version)
        exporter.wait_for_export(origin.get_status()["generation"])
        assert not (exporter.export_directory / path).exists()
        if not IS_CONTROL:
            wait_until(lambda: origin.try_command("withdraw", "--expire", compute_hash(content)).returncode == 0, "the withdrawal has expired")
        publish_version(cluster, 42)
        exporter.wait_for_export(origin.get_status()["generation"])
        exporter.stop_process()
        exporter.restore_backup(backup_directory)
        exporter.start_process()
        publish_version(cluster, 43)
        exporter.wait_for_export(origin.get_status()["generation"])
        time.sleep(3)
        actual = (exporter.export_directory / path).exists(), exporter.fetch_response(path)[0]
        return actual == (False, 404), f"{path} is exported, and its status at the gateway: expected (False, 404), actual {actual}"


run_check(check_promise)
