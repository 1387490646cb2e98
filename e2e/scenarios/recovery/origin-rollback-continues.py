#!/usr/bin/env python3
"""An origin that is rolled back to the previous release keeps publishing.

Trigger: this release publishes a suite whose InRelease was written 3 s after its Date. The origin is rolled back.
The control restarts the same release.
Expected: the previous release acknowledges the unchanged archive, and a suite that is signed again.
"""
from lib import IS_CONTROL
import os
import time
from lib.archive import SigningKey
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        origin, signing_key = cluster.origin, SigningKey(cluster.directory)

        def sign_archive(release_time):
            cluster.write_archive([("hello", "1", 5000)], release_time=release_time)
            signing_key.sign_suite(cluster.archive_directory)

        def publish_after_restart():
            origin.stop_process()
            if not IS_CONTROL:
                origin.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
            return origin.start_process().try_command("publish", cluster.archive_directory)

        sign_archive(time.time() - 3)
        generation = cluster.publish_suite()
        results = [publish_after_restart()]
        is_unchanged = origin.get_status()["generation"] == generation
        sign_archive(time.time())
        results.append(publish_after_restart())
        return is_unchanged and not any(result.returncode for result in results), "; ".join(
            format_output(result, 90) for result in results)


run_check(check_promise)
