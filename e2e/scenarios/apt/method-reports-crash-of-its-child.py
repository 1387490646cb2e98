#!/usr/bin/env python3
"""P6: if apt's own method crashes, the error names the signal, as it does without pkgswarm.

Trigger: apt's own http method gets SIGKILL while it waits for InRelease.
Expected: the output of `apt-get update` has "signal". The control does the same without pkgswarm.
"""
from lib import IS_CONTROL

import os
import signal
import threading

from lib.check import run_check
from lib.process import list_group_processes
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 10)])
        machine, has_request, may_respond = site.create_machine("trixie"), threading.Event(), threading.Event()
        if not IS_CONTROL:
            peer = site.start_peer()
            machine.enable_peer(peer)
            peer.stop_process()

        def delay_response(_handler):
            has_request.set()
            may_respond.wait()

        site.mirror.intercept = delay_response
        process = machine.start_script("apt-get update")
        assert has_request.wait(60), "apt has not requested InRelease"
        process_ids = list_group_processes(process.pid, "/usr/lib/apt/methods/http")
        assert process_ids, "apt has no http method"
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        output = process.communicate(timeout=100)[0]
        may_respond.set()
        return "signal" in output, f"output: expected the signal, actual {output!r}"


run_check(check_promise)
