#!/usr/bin/env python3
"""The origin supplies a package that the peer does not know yet and apt's mirror lacks.

Trigger: apt's lists are one generation ahead of its mirror and of the peer, which reaches no tracker.
Expected: apt downloads the package. In the control, the peer stays stopped.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=600s", "--sharing=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        peer.fetch_file("pool/main/hello_1_amd64.deb")
        peer.kill_process()
        site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        lagging_directory, site.mirror.directory = site.mirror.directory, site.archive.directory
        machine.require_success("apt-get update --error-on=any")
        site.mirror.directory = lagging_directory
        if not IS_CONTROL:
            for node in (*site.cluster.trackers, site.cluster.origin):
                node.kill_process()
            peer.spawn_process()
            wait_until(lambda: peer.fetch_file("pool/main/hello_1_amd64.deb"), "first query done", 60)
            site.cluster.origin.start_process(timeout_s=60)
        result = machine.run_script("apt-get -o Acquire::pkgswarm::Timeout=60 --yes --download-only install hello")
        return result.returncode == 0, f"exit code {result.returncode}, {find_error(result.output)}"


run_check(check_promise)
