#!/usr/bin/env python3
"""S11, B14: an export has the retired packages that its peer stores.

Trigger: reads of a retired package fail with EIO during "verify", so it leaves the store and the export.
strace injects the error.
Expected: once reads work again, the package returns to both without a publish.
The control attaches strace without the injection.
"""

from lib import IS_CONTROL

import subprocess

from lib.cluster import generate_content, start_cluster, wait_until
from lib.store import becomes_true, format_blob_path, read_if_present, run_check, start_replica, wait_for_export

PATH = "pool/example_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(1, 100_000))
        replica = start_replica(cluster, "replica")
        wait_for_export(replica, cluster.publish_archive())
        key = replica.list_files()[PATH]["first_piece_number"]
        (cluster.archive_directory / PATH).unlink()
        cluster.write_file("trace", b"2")
        wait_for_export(replica, cluster.publish_archive())
        blob_path, exported_path = format_blob_path(replica, content), replica.export_directory / PATH
        quarantine_path = replica.state_directory / f"store/partial/{blob_path.name}.unreadable.{key}"
        # The peer reads a file that is outside blobs/ through a hard link with a random name, so linkat must fail too.
        injection = [] if IS_CONTROL else ["-e", "inject=read,pread64,linkat:error=EIO"]
        tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(replica.process.pid),
                                   "-P", blob_path, "-P", exported_path, "-P", quarantine_path,
                                   "-e", "trace=read,pread64,linkat", *injection], stderr=subprocess.PIPE, text=True)
        if "attached" not in (line := tracer.stderr.readline()):
            raise RuntimeError(line)
        replica.run_command("verify")
        # The refreshes that the removal has started end within this timeout.
        assert becomes_true(exported_path.exists, 3) == IS_CONTROL
        tracer.terminate()
        tracer.wait()
        wait_until(blob_path.exists, "the package is stored again", 30)
        is_exported = becomes_true(lambda: read_if_present(exported_path) == content, 15)
        return is_exported, f"the stored package is exported: {is_exported}"


run_check(check_promise)
