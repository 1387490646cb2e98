#!/usr/bin/env python3
"""O6, C2: the previous release works in one swarm with this one, and an unchanged archive gives the current generation.

Trigger: this release publishes a suite whose InRelease was written 3 s after its Date. The origin is then rolled back.
Expected: publishing the unchanged archive succeeds. The control restarts the same release.
"""
# expected-failure: publish of the unchanged archive:
from lib import IS_CONTROL
import os
import time
from lib.apt import SigningKey
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    swarm.start_servers()
    signing_key = SigningKey(swarm.directory)
    swarm.write_archive([("hello", "1", 5000)], release_time=time.time() - 3)
    signing_key.sign_suite(swarm.archive_directory)
    swarm.publish_archive()
    swarm.origin.stop_process()
    if not IS_CONTROL:
        swarm.origin.binary_path = os.environ["PKGSWARM_0_1_BINARY"]
    result = swarm.origin.start_process().try_command("publish", swarm.archive_directory)
    return result.returncode == 0, f"publish of the unchanged archive: {format_output(result)}"


run_scenario(check_promise)
