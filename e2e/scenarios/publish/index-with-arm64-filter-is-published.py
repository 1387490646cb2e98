#!/usr/bin/env python3
"""`publish` accepts an index that apt can decompress.

Trigger: the only form of Packages on disk is compressed by `xz --arm64`, a filter for machine code.
Expected: stock apt reads the index, and the publish succeeds. The control has the filter for x86.
"""

# expected-failure: publish exited 1: .*Packages.xz

from lib import IS_CONTROL

import subprocess

from lib.apt import AptRoot
from lib.archive import compute_hash, write_suite
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        write_suite(cluster.archive_directory, [("hello", "1", 5000)])
        index_path = cluster.archive_directory / "dists/stable/main/binary-amd64/Packages"
        subprocess.run(["xz", "--x86" if IS_CONTROL else "--arm64", "--lzma2", index_path], check=True)
        index_path.with_suffix(".gz").unlink()
        content = index_path.with_suffix(".xz").read_bytes()
        with open(cluster.archive_directory / "dists/stable/Release", "a") as release:
            release.write(f" {compute_hash(content)} {len(content)} main/binary-amd64/Packages.xz\n")
        stock_apt = AptRoot(cluster.directory / "stock", f"deb [trusted=yes] file:{cluster.archive_directory} stable main\n")
        update = stock_apt.update_lists()
        assert stock_apt.get_candidate("hello") == "1", update.stdout
        result = cluster.try_publish()
        return result.returncode == 0, f"publish exited {result.returncode}: {' '.join(result.stderr.split())}"


run_check(check_promise)
