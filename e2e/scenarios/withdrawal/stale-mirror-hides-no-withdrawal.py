#!/usr/bin/env python3
"""apt refuses a withdrawn package if a source that has the withdrawal answers within the check's timeouts.

Trigger: the peer's tracker is paused, and a package is withdrawn on the two others. The origin then stops. The roster's
mirror has not synchronized. With --distant-origin, the origin runs at a round trip of 0.25 s.
With --own-mirror, no tracker is paused, but the peer reaches only the roster's mirror, and apt's own mirror has the withdrawal.
Expected: the installation is refused. In the control, the roster's mirror has no state, so that it confirms nothing.
"""
# variants: --distant-origin --own-mirror
# needs-idle-host
from lib import IS_CONTROL

import sys
import time

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.delayline import DelayLine
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import start_site

PATH = "pool/main/hello_1_amd64.deb"


def find_connected_tracker(cluster, peer):
    lines = [line for line in run_command("ss", "-tnpH").splitlines() if f"pid={peer.process.pid}," in line]
    return next((tracker for tracker in cluster.trackers if any(line.split()[4] == tracker.address for line in lines)), None)


def check_promise():
    with start_site() as site:
        cluster = site.cluster
        site.publish_suite([("hello", "1", 100_000)])
        if "--own-mirror" in sys.argv:
            source = Mirror(cluster.archive_directory)
        else:
            source = site.mirror
        if "--distant-origin" in sys.argv:
            DelayLine([cluster.origin.address], 0.25)
        peer = cluster.create_peer()
        if "--own-mirror" in sys.argv:
            peer.group_id = 3999
            ports = ", ".join(server.address.rsplit(":", 1)[1] for server in cluster.servers)
            run_command("nft", "-f", "-", input="table inet firewall {\nchain output {\ntype filter hook output priority 0\n"
                                                f"meta skgid 3999 tcp dport {{ {ports} }} reject with tcp reset\n}}\n}}\n")
        peer.start_process()
        wait_until(lambda: peer.get_status()["generation"], "peer has a generation", 60)
        machine = site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.enable_peer(peer, source.url)
        machine.require_success("apt-get update --error-on=any")
        peer.run_command("get", PATH)
        if "--own-mirror" not in sys.argv:
            # The sessions with the origin, which would carry the withdrawal, end with its restart.
            cluster.origin.restart_process()
            time.sleep(3)
            wait_until(lambda: find_connected_tracker(cluster, peer), "peer has a tracker").pause_process()
        cluster.origin.run_command("withdraw", "--reason", "broken", PATH)
        if not {"--own-mirror", "--distant-origin"} & set(sys.argv):
            cluster.origin.stop_process()
        if IS_CONTROL:
            (cluster.mirror_directory / ".pkgswarm/state").unlink()
        time.sleep(1.5)
        result = machine.run_script("apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        return version is None and "withdrawn" in result.output, (
            f"withdrawn package: installed version {version} after {result.duration_s:.1f} s, {find_error(result.output)[:60]}")


run_check(check_promise)
