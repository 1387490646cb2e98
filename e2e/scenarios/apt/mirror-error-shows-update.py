#!/usr/bin/env python3
"""P6: a swarm that is behind apt's mirror does not hide an update.

Trigger: the archive has advanced without a publish. apt's mirror has the update and is not in the roster.
It answers the first request for InRelease with 503, which stock apt repeats.
Expected: `apt-get update --error-on=any` shows the update. The control's mirror does not fail.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        mirror = Mirror(site.archive.directory, host="127.0.0.3")
        peer = site.start_peer("--mirror-check-interval=1s")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/sources.list", f"deb {mirror.url} stable main\n")
            if name in RELEASES:
                machine.enable_peer(peer, mirror.url)
            machine.require_success("apt-get update --error-on=any")
        site.archive.write_suite([("hello", "2", 20_000)])
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        results, failed_paths = {}, []

        def fail_once(handler):
            if not IS_CONTROL and not failed_paths:
                failed_paths.append(handler.path)
                return handler.send_content(503, b"busy")

        mirror.intercept = fail_once
        for name, machine in machines.items():
            failed_paths.clear()
            results[name] = machine.run_script("apt-get update --error-on=any").returncode, machine.get_candidate("hello")
        assert results["stock apt"] == (0, "2"), results
        return len(set(results.values())) <= 1, "; ".join(
            f"{name}: exit code {exit_code}, candidate {candidate}" for name, (exit_code, candidate) in results.items())


run_check(check_promise)
