#!/usr/bin/env python3
"""P6: a swarm that is behind apt's mirror does not hide an update.

Trigger: the archive has advanced without a publish. The source is a list of two mirrors outside the roster, which have the update.
The first one answers 503, so stock apt uses the second one.
Expected: `apt-get update --error-on=any` shows the update. In the control, the first mirror does not fail.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        first, second = (Mirror(site.archive.directory, host=f"127.0.0.{index}") for index in (3, 4))
        peer = site.start_peer("--mirror-check-interval=1s")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{first.url}\tpriority:1\n{second.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if name in RELEASES:
                machine.enable_peer(peer, first.url)
            machine.require_success("apt-get update --error-on=any")
        site.archive.write_suite([("hello", "2", 20_000)])
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        if not IS_CONTROL:
            first.intercept = lambda handler: handler.send_content(503, b"busy")
        results = {name: (machine.run_script("apt-get update --error-on=any").returncode, machine.get_candidate("hello"))
                   for name, machine in machines.items()}
        assert results["stock apt"] == (0, "2"), results
        return len(set(results.values())) <= 1, "; ".join(
            f"{name}: exit code {exit_code}, candidate {candidate}" for name, (exit_code, candidate) in results.items())


run_check(check_promise)
