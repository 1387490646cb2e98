#!/usr/bin/env python3
"""A missing or old local record never removes a published suite or returns it to an older release (SRV3, SRV4).

`serve` follows "stable" and "updates", and has two replicas and separate trackers. The upstream replaces its signing key, and the
operator the keyring. `serve` then loses its disk.
Trigger: it is restored as the guide says, while "stable" still has the release that the old key signed, which `serve` had retained.
With --snapshot, "stable" has a fix with the new key, and the machine returns to a snapshot from before the key change, keyring included.
Expected: an exporting mirror keeps the last published release of "stable". The control keeps both keys in the keyring.
"""
# variants: --snapshot
from lib import IS_CONTROL

import shutil
import sys

from lib.archive import SigningKey
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.disk import read_if_present
from lib.network import allocate_address
from lib.process import run_command
from lib.upstream import UpstreamSite

RELEASE_PATH = "dists/stable/InRelease"
USES_SNAPSHOT = "--snapshot" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "updates")
        serve = site.serve
        cluster.swarm_path = cluster.directory / "swarm.toml"
        site.archive.write_suite([("base", "1", 5000)])
        site.archive.write_suite([("fix", "1", 5000)], suite="updates")
        first_release = site.read_release()
        serve.start_process()
        for suite in "stable", "updates":
            site.wait_for_release(suite)
        shutil.copy(serve.state_directory / "swarm.toml", cluster.swarm_path)
        for index in range(3):
            address, key_path = allocate_address(), cluster.directory / f"tracker{index}.key"
            cluster.change_roster(*(("add-tracker", "--voting") if index < 2 else ("replace-tracker", serve.address)), address, "--key", key_path)
            cluster.create_tracker(f"tracker{index}", address, key_path).start_process().wait_for_status("voting", True)
        run_command(cluster.binary_path, "init", "--state-directory", cluster.directory / "keys", "--name=keys", f"--origin={serve.url}",
                    "--tracker=127.0.0.1:1", "--replica=127.0.0.1:2", "--replica=127.0.0.1:3")
        for index in range(2):
            address, key_path = allocate_address(), cluster.directory / f"keys/replicas/{index}.key"
            cluster.create_replica(f"replica{index}", address, key_path).start_process()
            cluster.change_roster("add-replica", "--key", key_path, address)
            serve.wait_for_status("copy_count", index + 2)
        exporter = cluster.start_exporter()
        serve.stop_process()
        (serve.state_directory / "trackers/0.key").unlink()
        snapshot_directory = cluster.directory / "snapshot"
        run_command("cp", "-a", serve.state_directory, snapshot_directory)

        (cluster.directory / "new-key").mkdir()
        site.archive.key = SigningKey(cluster.directory / "new-key")
        old_keyring, new_keyring = site.key.keyring_path.read_bytes(), site.archive.key.keyring_path.read_bytes()
        site.key.keyring_path.write_bytes(old_keyring + new_keyring if IS_CONTROL else new_keyring)
        site.archive.write_suite([("fix", "2", 5000)], suite="updates")
        if USES_SNAPSHOT:
            site.archive.write_suite([("base", "2", 5000)])
        serve.start_process()
        for suite in ["updates"] + ["stable"] * USES_SNAPSHOT:
            site.wait_for_release(suite)
        published_release = site.read_release()
        exporter.wait_for_export(serve.get_status()["generation"])
        assert read_if_present(exporter.export_directory / RELEASE_PATH) == published_release
        serve.stop_process()

        if USES_SNAPSHOT:
            shutil.rmtree(serve.state_directory)
            snapshot_directory.rename(serve.state_directory)
            site.key.keyring_path.write_bytes(old_keyring + new_keyring if IS_CONTROL else old_keyring)
        else:
            serve.restore_backup(serve.create_backup("backup", ("swarm.toml", "signing.key", "state")))
            (serve.state_directory / "upstream").mkdir()
        serve.start_process()
        try_wait_until(lambda: read_if_present(exporter.export_directory / RELEASE_PATH) != published_release, 20)
        content = read_if_present(exporter.export_directory / RELEASE_PATH)
        actual = "published" if content == published_release else "older" if content == first_release else "absent"
        print(serve.run_command("generations"))
        return actual == "published", f"the export's release of stable: expected published, actual {actual}"


run_check(check_promise)
