#!/usr/bin/env python3
"""SRV4, recovery.md 4: a publish without the index "compares the archive's packages and dates with the sections that a node still has".

Trigger: a default `serve` (own tracker, all architectures) is restored from a backup of its whole state directory while the upstream answers
404. It had published a later release since, which an amd64 machine has with its package. No machine has the i386 section.
Expected: the machine keeps serving the later release. In the control the machine has both sections.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

RELEASE_PATH = "dists/stable/InRelease"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        serve = site.serve

        def write_version(version):
            paragraph = site.archive.write_package("hello", version, 5000, "i386")
            site.archive.write_suite([("hello", version, 5000)], indexes={"main/binary-i386/Packages": paragraph.encode()})
            return site.read_release()

        earlier_release = write_version("1")
        serve.start_process()
        site.wait_for_release()
        cluster.swarm_path = shutil.copy(serve.state_directory / "swarm.toml", cluster.directory)
        serve.stop_process()
        backup_directory = serve.create_backup("backup")
        serve.start_process()
        later_release = write_version("2")
        site.wait_for_release()
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "i386") if IS_CONTROL else ()))
        peer.wait_for_generation(serve.get_status()["generation"])
        assert peer.fetch_file(RELEASE_PATH) == later_release
        peer.fetch_file("pool/main/hello_2_amd64.deb")
        site.upstream.intercept = lambda handler: handler.send_content(404, b"")
        serve.kill_process()
        serve.restore_backup(backup_directory)
        serve.start_process()
        is_earlier = try_wait_until(lambda: peer.fetch_response(RELEASE_PATH) == (200, earlier_release), 30)
        return not is_earlier, (f"the machine serves the earlier release after the later one: expected False, actual {bool(is_earlier)}; "
                                f"{serve.find_log_lines('acknowledged|WARN')[-3:]}")


run_check(check_promise)
