#!/usr/bin/env python3
"""A publish is refused if a live package path has new bytes, or if Date is older than the published one.

Trigger: it is the first publish after `rotate-key --stolen` without `--offline`, which trusts the previous key.
This origin has published every generation.
Control: the rotation has no `--stolen`.
Expected: both publishes are refused.
"""
# variants: --older-date

from lib import IS_CONTROL

import email.utils
import sys
import time

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 100_000)])
        cluster.publish_once()
        cluster.origin.kill_process()
        cluster.origin.run_command("rotate-key", "--root-key", cluster.root_key_path,
                                   *([] if IS_CONTROL else ["--stolen"]))
        cluster.origin.restart_process()
        if "--older-date" in sys.argv:
            cause = "older"
            write_suite(cluster.archive_directory, [("hello", "0.9", 100_000)],
                        date=email.utils.formatdate(time.time() - 86400, usegmt=True))
        else:
            cause = "was published with"
            (cluster.archive_directory / "pool/hello_1.0_all.deb").unlink()
            write_suite(cluster.archive_directory, [("hello", "1.0", 100_001)])
        result = cluster.try_publish()
        assert result.returncode == 0 or cause in result.stderr, result.stderr
        return result.returncode != 0, f"publish of the defective archive exited {result.returncode}"


run_check(check_promise)
