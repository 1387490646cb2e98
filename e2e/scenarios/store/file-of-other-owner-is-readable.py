#!/usr/bin/env python3
"""A peer serves a stored file that it may read.

Trigger: the replica runs without privileges, and the exported files, which are links into its store, get another owner.
The control keeps the owner.
"""

from lib import IS_CONTROL

import os

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        user_id, wrapper_path = 65534, cluster.directory / "unprivileged"
        wrapper_path.write_text(f'#!/bin/sh\nexec setpriv --reuid={user_id} --regid={user_id} --clear-groups {cluster.binary_path} "$@"\n')
        (cluster.directory / "replica").mkdir()
        run_command("chmod", "755", wrapper_path, cluster.directory, cluster.binary_path)
        run_command("chown", user_id, cluster.directory / "replica")
        cluster.binary_path = wrapper_path
        content = cluster.write_file("pool/a_1_all.deb", generate_content(1, 100_000))
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(cluster.publish_archive())
        os.chown(replica.export_directory / "pool/a_1_all.deb", user_id if IS_CONTROL else 0, -1)
        try:
            return replica.fetch_file("pool/a_1_all.deb") == content, "the replica has answered"
        except OSError as error:
            return False, str(error)


run_check(check_promise)
