#!/usr/bin/env python3
"""P6: a download from the swarm succeeds even if the machine's mirrors fail.

Trigger: the source is a list of an unmounted `file:` mirror and an http mirror that refuses connections. The peer is healthy.
With --remote, it is a remote list of two such http mirrors, and `Archive-URLs` lacks the second one.
Expected: `apt-get update` succeeds with the swarm's lists. The control has two such http mirrors, both in `Archive-URLs`.
"""
# variants: --remote

from lib import IS_CONTROL

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.site import RELEASES, start_site

ARCHIVE_URL = "http://127.0.0.4:8443"
IS_REMOTE = "--remote" in sys.argv
OTHER_URL = "http://127.0.0.5:8443" if IS_REMOTE or IS_CONTROL else "file:/mnt/mirror"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--mirror-check-interval=1s")
        mirror_list = f"{ARCHIVE_URL}\tpriority:2\n{OTHER_URL}\tpriority:{3 if IS_REMOTE else 1}\n"
        (site.mirror.directory / "mirrors.list").write_text(mirror_list)
        source_uri = f"mirror+{site.mirror.url}/mirrors.list" if IS_REMOTE else "mirror+file:/etc/apt/mirrors.list"
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/mirrors.list", mirror_list)
            machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "1";\n')
            machine.enable_peer(peer, f"{source_uri} --archive-url {ARCHIVE_URL}" + f" --archive-url {OTHER_URL}" * IS_CONTROL)
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        results = list(ThreadPoolExecutor().map(lambda machine: machine.run_script("timeout 45 apt-get update --error-on=any"), machines))
        exit_codes, candidates = [result.returncode for result in results], [machine.get_candidate("hello") for machine in machines]
        return not any(exit_codes) and set(candidates) == {"1"}, f"exit codes {exit_codes}, candidates {candidates}"


run_check(check_promise)
