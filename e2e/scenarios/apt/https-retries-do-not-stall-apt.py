#!/usr/bin/env python3
"""docs/reference/apt.md: a download from the swarm succeeds even if the machine's mirror would fail.

Trigger: apt 2.6 has three suites at an https mirror that refuses connections. The origin uses http. The peer is healthy.
With --detached there are two suites, and one has no InRelease. Stock apt fails after 7 s, without warnings.
Expected: each update succeeds within 30 s, without "Tried to start delayed item" warnings.
The warnings depend on apt's timing, so six machines update at once. The control's source is http.
"""
# variants: --detached
# needs-idle-host

from lib import IS_CONTROL

import sys
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.site import start_site

SUITES = ("stable", "detached") if "--detached" in sys.argv else ("stable", "updates", "backports")
SOURCE_URI, MACHINE_COUNT = f"{'http' if IS_CONTROL else 'https'}://127.0.0.9:8443", 6


def check_promise():
    with start_site() as site:
        for suite in SUITES:
            site.publish_suite([(suite, "1", 1000)], suite=suite, is_detached=suite == "detached")
        peer = site.start_peer()
        machines = [site.create_machine("bookworm") for _ in range(MACHINE_COUNT)]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", "".join(f"deb {SOURCE_URI} {suite} main\n" for suite in SUITES))
            machine.enable_peer(peer, SOURCE_URI)
        results = list(ThreadPoolExecutor(MACHINE_COUNT).map(
            lambda machine: machine.run_script("timeout 30 apt-get update --error-on=any"), machines))
        exit_codes = [result.returncode for result in results]
        warning_counts = [result.output.count("Tried to start delayed item") for result in results]
        return not any(exit_codes + warning_counts), f"exit codes {exit_codes} (124: timeout), warning counts {warning_counts}"


run_check(check_promise)
