#!/usr/bin/env python3
""""clean" keeps the stored packages that apt's lists name.

Trigger: after a publish, a second apt, as in a container, refreshes through the same peer. The first apt keeps its lists.
Expected: after "clean", the first apt still downloads its candidate while the origin is down. "clean --all" deletes it.
In the control the second apt does not refresh.
"""
# variants: --all
from lib import IS_CONTROL
import sys
from lib.apt import AptRoot
from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 50_000)])
        peer = cluster.start_peer()
        peer.wait_for_status("generation", cluster.compute_generation(1))
        host, container = (AptRoot(cluster.directory / name, f"deb [trusted=yes] http://{peer.http_address} stable main\n")
                           for name in ("host", "container"))
        host.update_lists().check_returncode()
        peer.run_command("get", "pool/hello_1_all.deb")
        peer.wait_for_status("generation", cluster.publish_suite([("hello", "2", 50_000)]))
        if not IS_CONTROL:
            container.update_lists().check_returncode()
        peer.run_command("clean", *({"--all"} & set(sys.argv)))
        cluster.origin.stop_process()
        exit_code = host.run_program("apt-get", "download", "hello", cwd=host.directory).returncode
        return exit_code == (100 if "--all" in sys.argv and not IS_CONTROL else 0), (
            f"apt's lists name version {host.get_candidate('hello')}; after clean, its download exits {exit_code}")


run_check(check_promise)
