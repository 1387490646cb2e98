#!/usr/bin/env python3
"""`serve` refuses a state directory whose swarm follows no upstream (upstream.md "Growing").

Trigger: the first start of `serve` fails on an invalid `--public-address`. The operator then runs `init` in that directory, and publishes an
own archive. The same `serve` command starts again, as the unit that `serve enable` has left enabled does at the next boot.
Expected: `serve` exits, and the archive stays published. The control omits the failed start.
With --after-serve, the first `serve` succeeds, and the operator then runs `origin` in its directory to publish an own archive.
"""
# variants: --after-serve
from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        is_after_serve = "--after-serve" in sys.argv and not IS_CONTROL
        site = UpstreamSite(cluster, *(() if is_after_serve else ("--public-address", "host-without-port")))
        site.archive.write_suite([("upstream", "1", 5000)])
        if is_after_serve:
            site.serve.start_process()
            site.wait_for_release()
            site.serve.stop_process()
            address, key_path = allocate_address(), site.serve.state_directory / "trackers/0.key"
            cluster.create_tracker("tracker", site.serve.address, key_path).start_process()
            key_path.unlink()
            cluster.origin = Node(cluster, "serve", "origin", address)
            cluster.origin.start_process().run_command("roster", "set-origin", cluster.origin.url)
        else:
            site.serve.state_directory, cluster.swarm_path = cluster.directory / "origin", cluster.directory / "swarm.toml"
            if not IS_CONTROL:
                assert site.serve.spawn_process().process.wait(30), "the first start succeeds"
            cluster.initialize_swarm(has_mirror=False)
            cluster.start_servers()
        cluster.write_file("own/file", b"content")
        cluster.publish_once()
        cluster.origin.stop_process()
        site.serve.address = cluster.origin.address
        site.serve.spawn_process()
        wait_until(lambda: not site.serve.is_running or site.serve.get_status()["publish_total"], "serve exits or publishes", 60)
        exit_code = site.serve.process.poll()
        if exit_code is None:
            site.serve.stop_process()
        cluster.origin.start_process().wait_for_status("synchronized", True)
        peer = cluster.start_peer()
        peer.wait_for_generation(cluster.origin.get_status()["generation"])
        is_live = "own/file" in peer.list_files()
        return is_live, f"exit code of serve: {exit_code}; the operator's file is live: {is_live}"


run_check(check_promise)
