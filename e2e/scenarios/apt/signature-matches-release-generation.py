#!/usr/bin/env python3
"""P6: apt gets Release and Release.gpg of the same generation.

Trigger: the suite has no InRelease. A publish is acknowledged while the method compares the peer's Release with the
mirror's, which may take 10 s. The mirror does not change.
Expected: `apt-get update` succeeds, as with stock apt.
--control publishes before the update.
"""

from lib import IS_CONTROL

import itertools
import time

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        versions = itertools.count(1)

        def publish_version():
            site.publish_suite([("hello", str(next(versions)), 1000)], synchronizes_mirror=False, is_detached=True)

        def publish_during_request(handler):
            if not IS_CONTROL and "APT" in handler.headers.get("User-Agent", "") and handler.archive_path.endswith("/Release"):
                publish_version()

        publish_version()
        site.synchronize_mirror()
        site.mirror.intercept = publish_during_request
        peer = site.start_peer("--mirror-check-interval=1s")
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        results = {}
        for name, machine in machines.items():
            publish_version()
            time.sleep(2)
            results[name] = machine.run_script("apt-get update --error-on=any")
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
