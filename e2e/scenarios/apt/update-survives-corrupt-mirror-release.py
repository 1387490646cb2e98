#!/usr/bin/env python3
"""P5: a corrupt mirror does not fail an update that the peer can supply.

Trigger: apt's mirror answers the request for InRelease with a web page.
Expected: the update succeeds with the peer's lists. The control's mirror is intact.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        if not IS_CONTROL:
            site.mirror.intercept = lambda handler: handler.path.endswith("InRelease") and handler.send_content(200, b"<html></html>\n")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        results = [(machine.run_script("apt-get update --error-on=any").returncode, machine.get_candidate("hello")) for machine in machines]
        return set(results) == {(0, "1")}, f"exit codes and candidates: {results}"


run_check(check_promise)
