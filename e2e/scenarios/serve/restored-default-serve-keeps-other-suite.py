#!/usr/bin/env python3
"""upstream.md: after a restore of only the keys and the state, "each published suite stays until its next release is complete".

Trigger: a default `serve` (own tracker, all architectures) follows "stable" and "updates", and is restored as the guide says. Its machine is
amd64, and has the release file of "stable". The upstream answers 404 for that suite meanwhile.
Expected: the machine keeps serving that release file. In the control the machine has the i386 section too.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

RELEASE_PATH = "dists/stable/InRelease"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "updates")
        serve = site.serve
        for suite in "stable", "updates":
            paragraph = site.archive.write_package(suite, "1", 5000, "i386")
            site.archive.write_suite([(suite, "1", 5000)], suite=suite, indexes={"main/binary-i386/Packages": paragraph.encode()})
        serve.start_process()
        for suite in "stable", "updates":
            site.wait_for_release(suite)
        cluster.swarm_path = shutil.copy(serve.state_directory / "swarm.toml", cluster.directory)
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "i386") if IS_CONTROL else ()))
        generation = serve.get_status()["generation"]
        peer.wait_for_generation(generation)
        assert peer.fetch_file(RELEASE_PATH) == site.read_release()
        site.upstream.intercept = lambda handler: handler.archive_path.startswith("dists/stable/") and handler.send_content(404, b"")
        serve.kill_process()
        serve.restore_backup(serve.create_backup("backup", ("swarm.toml", "signing.key", "state", "trackers")))
        (serve.state_directory / "upstream").mkdir()
        serve.start_process()
        try_wait_until(lambda: peer.get_status()["generation"] > generation, 40)
        actual = RELEASE_PATH in peer.list_files(), peer.fetch_response(RELEASE_PATH)[0]
        return actual == (True, 200), f"{RELEASE_PATH} is in the machine's generation, and its status: expected (True, 200), actual {actual}"


run_check(check_promise)
