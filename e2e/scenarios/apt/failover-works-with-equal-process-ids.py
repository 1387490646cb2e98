#!/usr/bin/env python3
"""P6: a download from the swarm succeeds even if the machine's mirrors fail, also in concurrent containers.

Trigger: two containers share the host's network and run `apt-get update` at once, so both apt processes have the same ID.
The source is a list of two mirrors that refuse connections. The peer is healthy.
With --download the mirrors lag instead, the peer has no room, and the origin is paused for the first 3 s of a download.
Expected: apt succeeds in both containers. In the control, the process IDs differ.
"""
# variants: --download

from lib import IS_CONTROL

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

IS_DOWNLOAD = "--download" in sys.argv
ORIGIN_PAUSE_S = 3


def run_in_container(machine):
    command = "apt-get --yes --download-only install hello=2" if IS_DOWNLOAD else "apt-get update --error-on=any"
    prefix = "/bin/true; " * RELEASES.index(machine.release) if IS_CONTROL else ""
    return machine.run_script(f"unshare --pid --fork --mount-proc sh -c '{prefix}{command}; exit $?'")


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--max-store-size=1MB", "--mirror-check-interval=1s")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 2_000_000)], synchronizes_mirror=False))
        urls = [Mirror(site.mirror.directory, host=host).url if IS_DOWNLOAD else f"http://{host}:8443" for host in ("127.0.0.4", "127.0.0.5")]
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/mirrors.list", f"{urls[0]}\tpriority:1\n{urls[1]}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "2";\n')
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {urls[0]}")
            if IS_DOWNLOAD:
                machine.require_success("apt-get update --error-on=any")
        if IS_DOWNLOAD:
            site.cluster.origin.pause_process()
            threading.Timer(ORIGIN_PAUSE_S, site.cluster.origin.process.send_signal, [signal.SIGCONT]).start()
        else:
            time.sleep(2)  # The head must be older than --mirror-check-interval.
        results = dict(zip(RELEASES, ThreadPoolExecutor().map(run_in_container, machines)))
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
