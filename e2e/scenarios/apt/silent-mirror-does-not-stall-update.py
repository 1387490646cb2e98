#!/usr/bin/env python3
"""A new version is installable while apt's mirror is silent, without minutes of delay.

Trigger: after a publish, apt's mirror accepts connections and sends no response.
Expected: `apt-get update` ends within 30 s with the peer's lists. The control's mirror answers with the previous release.
"""

from lib import IS_CONTROL

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

UPDATE_TIMEOUT_S = 30


def run_update(machine):
    try:
        result = machine.run_script("apt-get update --error-on=any", UPDATE_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return "update timed out"
    return result.returncode, machine.get_candidate("hello")


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update")
        time.sleep(1.1)  # The Date field has a resolution of 1 s.
        generation = site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        wait_until(lambda: peer.get_status()["generation"] == generation, "peer has the new generation")
        if not IS_CONTROL:
            site.mirror.intercept = lambda handler: threading.Event().wait()
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(run_update, machines))
        return set(results) == {(0, "2")}, f"exit codes and candidates: {results}"


run_check(check_promise)
