#!/usr/bin/env python3
"""A tracker that has lost its key is replaced in the roster (recovery.md, procedure 3; SRV9).

Trigger: step 1 of "Growing" adds a second voter to `serve`. It never starts, and its key is lost.
Expected: `replace-tracker` succeeds, and the next release is published. The control starts the second voter, and
loses a third one instead.
With --remove, the second voter is removed, which must succeed too.
"""
# variants: --remove
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import allocate_address
from lib.process import format_output
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 5000)])
        site.serve.start_process()
        site.wait_for_release()
        lost_address, new_address, key_path = allocate_address(), allocate_address(), cluster.directory / "new.key"
        if IS_CONTROL:
            second = cluster.create_tracker("second", allocate_address(), cluster.directory / "second.key")
            cluster.change_roster("add-tracker", "--voting", "--key", cluster.directory / "second.key", second.address)
            second.start_process().wait_for_status("voting", True)
        cluster.change_roster("add-tracker", "--voting", "--key", cluster.directory / "lost.key", lost_address)
        (cluster.directory / "lost.key").unlink()
        is_removal = "--remove" in sys.argv and not IS_CONTROL
        arguments = ["remove-tracker", lost_address] if is_removal else ["replace-tracker", "--key", key_path, lost_address, new_address]
        if (result := site.serve.try_command("roster", *arguments)).returncode:
            return False, f"{arguments[0]}: {format_output(result)}"
        if not is_removal:
            cluster.create_tracker("new", new_address, key_path).start_process()
        site.archive.write_suite([("hello", "2", 5000)])
        site.wait_for_release()
        return True, "the next release is published"


run_check(check_promise)
