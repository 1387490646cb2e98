#!/usr/bin/env python3
"""P7: `apt-get update` is about as fast as with stock apt, and apt's settings apply.

Trigger: apt has `Acquire::Retries "5"` and `Acquire::Retries::Delay "false"`. The first mirror of its list refuses connections.
The generation is older than --mirror-check-interval, so the method compares the release file with that mirror's.
Expected: the update takes at most 5 s longer than with stock apt. The control's list has only the working mirror.
"""
# needs-idle-host

from lib import IS_CONTROL

import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.site import RELEASES, start_site

MAX_DELAY_S = 5


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer("--mirror-check-interval=1s")
        first_entry = "" if IS_CONTROL else "http://127.0.0.9:8080\tpriority:1\n"
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{first_entry}{site.mirror.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "5"; Acquire::Retries::Delay "false";\n')
            if name in RELEASES:
                machine.enable_peer(peer)
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        results = dict(zip(machines, ThreadPoolExecutor().map(
            lambda machine: machine.run_script("apt-get update --error-on=any"), machines.values())))
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        max_duration_s = results["stock apt"].duration_s + MAX_DELAY_S
        return not any(result.returncode or result.duration_s > max_duration_s for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode} after {result.duration_s:.1f} s" for name, result in results.items())


run_check(check_promise)
