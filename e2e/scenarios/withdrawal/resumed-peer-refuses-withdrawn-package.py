#!/usr/bin/env python3
"""Every node refuses a withdrawn file, and apt fails it.

Trigger: a machine is suspended for 11 s, during which the publisher withdraws a package. The peer reaches the
origin and the mirror but no tracker, as behind a proxy. apt installs the package after the peer has logged the resume.
A suspension stops the peer's timers and SIGSTOP does not, so a longer --poll-interval compensates for that.
Expected: the installation fails.
In the control, the peer is stopped and started instead of suspended and resumed.
"""

from lib import IS_CONTROL

import signal
import time

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.site import start_site

SUSPENSION_S = 11


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        if IS_CONTROL:
            peer.kill_process()
        else:
            peer.pause_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", "pool/main/hello_1_amd64.deb")
        site.synchronize_mirror()
        time.sleep(SUSPENSION_S)
        if IS_CONTROL:
            peer.start_process(timeout_s=15)
        else:
            peer.process.send_signal(signal.SIGCONT)
            wait_until(lambda: "after a suspension" in peer.log_path.read_text(), "resume detected")
        result = machine.run_script("apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        return version is None, f"exit code {result.returncode}, installed version {version}, {find_error(result.output)}"


run_check(check_promise)
