#!/usr/bin/env python3
"""`report --package` does not call a withdrawn version live.

Trigger: the archive's only version of a package is withdrawn.
Expected: its state is "withdrawn". The control withdraws nothing, and expects "live".
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        if not IS_CONTROL:
            cluster.origin.run_command("withdraw", "pool/hello_1_all.deb")
        row = cluster.origin.run_command("report", "--package", "hello").strip().splitlines()[-1].split()
        return row[:2] == ["1", "live" if IS_CONTROL else "withdrawn"], f"the version's row: {row}"


run_check(check_promise)
