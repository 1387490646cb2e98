#!/usr/bin/env python3
"""No state of one suite blocks the others for good.

Trigger: the copy of the upstream, with two suites, is restored from a backup that is older than both published releases.
Then the upstream replaces its key, and signs only one suite again.
Expected: both suites are current after the restore, and the new key's release is published. The control does neither.
"""
from lib import IS_CONTROL

import shutil

from lib.archive import SigningKey
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.process import run_command
from lib.upstream import UpstreamSite

SUITES = ("stable", "updates")


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "updates")
        copy_directory, backup_directory = site.serve.state_directory / "upstream", cluster.directory / "backup"

        def release_suites(version, suites=SUITES):
            for suite in suites:
                site.archive.write_suite([(suite, version, 5000)], suite=suite)
            if not site.serve.is_running:
                site.serve.start_process()
            return try_wait_until(lambda: all(site.is_published(site.read_release(suite), suite) for suite in suites), 40)

        assert release_suites("1")
        wait_until(lambda: len(list(copy_directory.glob("*.json"))) == len(SUITES), "both suites have a record")
        site.serve.stop_process()
        run_command("cp", "-a", copy_directory, backup_directory)
        assert release_suites("2")
        site.serve.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(copy_directory)
            backup_directory.rename(copy_directory)
        if not release_suites("3"):
            return False, f"not published after the restore: {site.get_status()['errors']}"
        if not IS_CONTROL:
            (cluster.directory / "next").mkdir()
            site.archive.key = SigningKey(cluster.directory / "next")
            shutil.copy(site.archive.key.keyring_path, site.key.keyring_path)
        return release_suites("4", ["updates"]), f"errors after the last release: {site.get_status()['errors']}"


run_check(check_promise)
