#!/usr/bin/env python3
"""Every node refuses a withdrawn file, and apt fails it.

Trigger: the publisher withdraws a stored package while the peer reaches no server. apt installs the package
after the origin and the mirror have become reachable again, and before the peer's next poll.
Expected: the installation fails. Another stored package can be installed during the outage.
In the control, `apt-get update` precedes the installation.
"""

from lib import IS_CONTROL

import time
from urllib.parse import urlsplit

from lib.apt import find_error
from lib.check import run_check
from lib.process import run_command
from lib.site import start_site

MIN_QUERY_INTERVAL_S = 5


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000), ("other", "1", 100_000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any && cd /tmp && apt-get download hello other")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        ports = ", ".join(str(urlsplit(url).port) for url in (site.mirror.url, site.cluster.origin.url))
        run_command("nft", "add table inet test; add chain inet test output { type filter hook output priority 0; }; "
                    f"add rule inet test output tcp dport {{ {ports} }} reject with tcp reset")
        machine.require_success("apt-get --yes install other")
        site.cluster.origin.run_command("withdraw", "--reason", "broken", "pool/main/hello_1_amd64.deb")
        site.synchronize_mirror()
        time.sleep(MIN_QUERY_INTERVAL_S)
        run_command("nft", "delete table inet test")
        if IS_CONTROL:
            machine.require_success("apt-get update --error-on=any")
        result = machine.run_script("apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        assert version is not None or "withdrawn" in result.output, result.output
        return version is None, f"exit code {result.returncode}, installed version {version}, {find_error(result.output)}"


run_check(check_promise)
