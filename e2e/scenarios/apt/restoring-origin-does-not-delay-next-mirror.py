#!/usr/bin/env python3
"""P7: apt uses its mirrors without delay if the peer is stopped.

Trigger: the source is a list of two mirrors, and only the second one has the package. The origin is restored from a
backup of the previous generation while the trackers are stopped, so it answers 503 for that package.
Expected: the download takes at most 10 s longer than with stock apt. The control's origin keeps its disk.
"""

from lib import IS_CONTROL

import shutil
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import RELEASES, start_site

MAX_DELAY_S = 10


def check_promise():
    with start_site() as site:
        origin, backup_directory = site.cluster.origin, site.cluster.directory / "backup"
        site.publish_suite([("hello", "1", 5000)])
        origin.kill_process()
        run_command("cp", "-a", origin.state_directory, backup_directory)
        origin.spawn_process()
        site.publish_suite([("hello", "2", 5000)])
        lagging_mirror = Mirror(site.mirror.directory, lambda handler: "/pool/" in handler.path and handler.send_content(404, b""), "127.0.0.4")
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{lagging_mirror.url}\tpriority:1\n{site.mirror.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any")
        for node in site.cluster.nodes:
            node.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(origin.state_directory)
            backup_directory.rename(origin.state_directory)
        origin.start_process(timeout_s=15)
        results = dict(zip(machines, ThreadPoolExecutor().map(
            lambda machine: machine.run_script("apt-get --yes --download-only install hello"), machines.values())))
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        max_duration_s = results["stock apt"].duration_s + MAX_DELAY_S
        return not any(result.returncode or result.duration_s > max_duration_s for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode} after {result.duration_s:.1f} s" for name, result in results.items())


run_check(check_promise)
