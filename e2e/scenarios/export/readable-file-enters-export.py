#!/usr/bin/env python3
"""An export has the retired packages that its peer stores.

Trigger: reads of a retired package fail with EIO during "verify", so it leaves the store and the export.
strace injects the error.
Expected: once reads work again, the package returns to both without a publish.
The control attaches strace without the injection.
"""

from lib import IS_CONTROL

import subprocess

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present

PATH = "pool/example_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(1, 100_000))
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(cluster.publish_archive())
        key = replica.list_files()[PATH]["first_piece_number"]
        (cluster.archive_directory / PATH).unlink()
        cluster.write_file("trace", b"2")
        replica.wait_for_export(cluster.publish_archive())
        blob_path, exported_path = replica.format_blob_path(content), replica.export_directory / PATH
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
        assert try_wait_until(exported_path.exists, 3) == IS_CONTROL
        tracer.terminate()
        tracer.wait()
        wait_until(blob_path.exists, "the package is stored again", 30)
        is_exported = try_wait_until(lambda: read_if_present(exported_path) == content, 15)
        return is_exported, f"the stored package is exported: {is_exported}"


run_check(check_promise)
