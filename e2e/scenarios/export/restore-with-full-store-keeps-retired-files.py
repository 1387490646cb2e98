#!/usr/bin/env python3
"""A replica that catches up from its export keeps the retired packages that fitted its store before.

Trigger: the state directory is replaced with a backup whose packages have since expired. Together with the exported
packages they exceed --max-store-size. One more generation is published before the start.
Expected: the export keeps the package that the last exported generation has retired, and loses the expired one.
The control keeps the state directory.
"""
from lib import IS_CONTROL
from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        def publish_package(name, size):
            for path in cluster.archive_directory.glob("pool/*"):
                path.unlink()
            cluster.write_file(f"pool/{name}_1_all.deb", generate_content(name, size))
            return cluster.publish_archive()

        replica = cluster.spawn_exporter("--max-store-size", "8MB", name="replica")
        replica.wait_for_export(publish_package("expired", 5_000_000))
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process()
        replica.wait_for_export(publish_package("small", 1000))
        replica.run_command("clean")
        for name in ("retired", "exported"):
            replica.wait_for_export(publish_package(name, 1_500_000))
        wait_until(lambda: not (replica.export_directory / "pool/expired_1_all.deb").exists(), "the first package has left")
        replica.stop_process()
        generation = publish_package("newest", 1_500_000)
        if not IS_CONTROL:
            replica.restore_backup(backup_directory)
        replica.start_process().wait_for_export(generation)
        names = {path.name.split("_")[0] for path in replica.export_directory.glob("pool/*")}
        return names >= {"retired", "exported", "newest"} and "expired" not in names, f"exported packages: {sorted(names)}"


run_check(check_promise)
