#!/usr/bin/env python3
"""An isolated peer delays apt by one source timeout.

Trigger: the peer lacks a package and reaches no server of the roster. The origin is silent, and apt's own mirror works.
Expected: `apt-get download` takes less than 1.75 source timeouts. In the control, the origin refuses connections.
"""

from lib import IS_CONTROL

import signal

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

SOURCE_TIMEOUT_S = 5


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, source = site.start_peer("--prefetch=off"), Mirror(site.archive.directory, host="127.0.0.4")
        machine = site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.write_file("etc/apt/apt.conf.d/20timeout", f'Acquire::pkgswarm::Timeout "{5 * SOURCE_TIMEOUT_S}";\n')
        machine.enable_peer(peer, source.url).require_success("apt-get update --error-on=any")
        for node in (peer, *site.cluster.trackers):
            node.kill_process()
        site.cluster.origin.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        site.mirror.shutdown()
        site.mirror.server_close()
        peer.start_process(timeout_s=60)
        result = machine.run_script("cd /tmp && apt-get download hello")
        assert result.returncode == 0, result.output
        return result.duration_s < 1.75 * SOURCE_TIMEOUT_S, f"the download took {result.duration_s / SOURCE_TIMEOUT_S:.2f} source timeouts"


run_check(check_promise)
