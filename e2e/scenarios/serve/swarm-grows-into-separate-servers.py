#!/usr/bin/env python3
"""The swarm of `serve` can get a separate tracker, replicas and another upstream, and its machines keep working.

Trigger: the guide's steps, on an upstream with only Release.gpg and no by-hash paths. Its first release has only SHA512 hashes.
Expected: the next release has three copies, and reaches a machine that joined before. A later `join` installs the new
tracker. The control keeps the single process.
"""
from lib import IS_CONTROL

import tomllib

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.mirror import Mirror
from lib.network import allocate_address
from lib.process import run_command
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        serve, archive_options = site.serve, {"is_detached": True, "uses_by_hash": False}

        def wait_for_release():
            release = (site.archive.directory / "dists/stable/Release").read_bytes()
            wait_until(lambda: serve.fetch_response("dists/stable/Release") == (200, release), "the release is published", 60)

        site.archive.write_suite([("hello", "1", 5000)], algorithm="SHA512", **archive_options)
        serve.start_process()
        wait_for_release()
        serve.fetch_file("pool/main/hello_1_amd64.deb")
        apt = site.create_machine("first")
        peer, tracker_addresses, mirror = site.join_machine(apt), [serve.address], site.upstream
        if not IS_CONTROL:
            tracker_addresses = [allocate_address() for _ in range(3)]
            for index, address in enumerate(tracker_addresses):
                key_path = cluster.directory / f"tracker{index}.key"
                if index < 2:
                    cluster.change_roster("add-tracker", "--voting", "--key", key_path, address)
                else:
                    cluster.change_roster("replace-tracker", "--key", key_path, serve.address, address)
                cluster.create_tracker(f"tracker{index}", address, key_path).start_process().wait_for_status("voting", True)
            # `add-replica` would create the keys too, but would first wait 20 s for the replica.
            run_command(cluster.binary_path, "init", "--state-directory", cluster.directory / "keys", "--name=keys", f"--origin={serve.url}",
                        "--tracker=127.0.0.1:1", "--replica=127.0.0.1:2", "--replica=127.0.0.1:3")
            for index in range(2):
                address, key_path = allocate_address(), cluster.directory / f"keys/replicas/{index}.key"
                cluster.create_replica(f"replica{index}", address, key_path).start_process()
                cluster.change_roster("add-replica", "--key", key_path, address)
                serve.wait_for_status("copy_count", index + 2)
            serve.stop_process()
            (serve.state_directory / "trackers/0.key").unlink()
            mirror = Mirror(site.archive.directory)
            serve.start_process("--upstream", mirror.url)
        site.archive.write_suite([("hello", "2", 5000)], **archive_options)
        wait_for_release()
        serve.wait_for_status("copy_count", 1 if IS_CONTROL else 3)
        peer.wait_for_generation(serve.get_status()["generation"])
        apt.update_lists().check_returncode()
        download = apt.run_program("apt-get", "download", "hello=2", cwd=apt.directory)
        late = site.create_machine("late")
        site.run_join(late, serve.url, "--archive-url", site.upstream.url, answer="y\n").check_returncode()
        roster = tomllib.loads((late.directory / "etc/pkgswarm/swarm.toml").read_text())["roster"]
        actual = (download.returncode, site.list_package_requests(is_from_apt=True), sorted(tracker["address"] for tracker in roster["tracker"]), roster["mirrors"])
        expected = (0, [], sorted(tracker_addresses), [mirror.url])
        return actual == expected, f"exit code, apt's requests to the upstream, trackers, mirrors: expected {expected}, actual {actual}"


run_check(check_promise)
