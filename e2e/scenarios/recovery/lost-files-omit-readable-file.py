#!/usr/bin/env python3
"""`lost_files` lists only the files that the origin lacks.

Trigger: reads of the origin's only copy of a retired package fail with EIO until two restores have failed.
Expected: the package leaves `lost_files` within 2 s after it is served again. The control injects no error.
"""

from lib import IS_CONTROL

import subprocess
import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.httpclient import request_url


def check_lost_files():
    with start_cluster() as cluster:
        archive, origin = MultiArchitectureArchive(cluster.archive_directory), cluster.origin
        path = archive.add_package("hello", 1, size=100_000)
        content_hash = archive.hashes[path]
        cluster.publish_changes(archive)
        archive.remove_package(path)
        archive.add_package("hello", 2)
        cluster.publish_changes(archive)
        url, store_directory = f"http://{origin.address}/{path}", origin.state_directory / "store"
        # The quarantined file's name ends with its first piece number.
        next_piece_number = origin.get_status()["next_piece_number"]
        keys = range(max(0, next_piece_number - 32), next_piece_number)
        faulty_paths = [f"blobs/{content_hash}", *(f"partial/{content_hash}.unreadable.{key}" for key in keys)]
        if not IS_CONTROL:
            tracer = subprocess.Popen(
                ["strace", "-f", "-o", "/dev/null", "-p", str(origin.process.pid), "-e", "trace=read,pread64,link,linkat",
                 "-e", "inject=read,pread64,link,linkat:error=EIO", *(f"-P{store_directory / name}" for name in faulty_paths)],
                stderr=subprocess.PIPE, text=True)
            if "attached" not in (line := tracer.stderr.readline()):
                raise RuntimeError(line)
            time.sleep(1)
            request_url(url)
            wait_until(lambda: origin.log_path.read_text().count("restore is incomplete") >= 2, "two failed restores", 120)
            tracer.terminate()
            tracer.wait()
        wait_until(lambda: request_url(url) == (200, content_hash), "the origin serves the package", 180)
        is_updated = try_wait_until(lambda: not origin.get_status().get("lost_files"), 2)
        return is_updated, f"the package is served; lost_files: {origin.get_status().get('lost_files')}"


run_check(check_lost_files)
