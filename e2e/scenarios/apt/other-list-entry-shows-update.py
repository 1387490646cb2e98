#!/usr/bin/env python3
"""P6: a swarm that is behind apt's mirrors hides no update.

Trigger: the source is a list of an http mirror that refuses connections, and a `file:` mirror that is ahead of the swarm
and of the roster's mirror.
With --remote, the list is remote, and its second entry is an http mirror that `Archive-URLs` lacks.
Expected: apt's candidate is the version that stock apt finds. In the control, the first mirror works and has that version.
"""
# variants: --remote

from lib import IS_CONTROL

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

IS_REMOTE = "--remote" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off", "--mirror-check-interval=1s")
        site.archive.write_suite([("hello", "2", 1000)])
        first_url = Mirror(site.archive.directory, host="127.0.0.4").url if IS_CONTROL else "http://127.0.0.4:8443"
        second_url = Mirror(site.archive.directory, host="127.0.0.5").url if IS_REMOTE else "file:/mnt/mirror"
        mirror_list = f"{first_url}\tpriority:1\n{second_url}\tpriority:2\n"
        list_server = Mirror(intercept=lambda handler: handler.send_content(200, mirror_list.encode()), host="127.0.0.6")
        list_uri = f"{list_server.url}/mirrors.list" if IS_REMOTE else "file:/etc/apt/mirrors.list"
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            shutil.copytree(site.archive.directory, machine.root / "mnt/mirror")
            machine.write_file("etc/apt/mirrors.list", mirror_list)
            machine.write_file("etc/apt/sources.list", f"deb mirror+{list_uri} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "1";\n')
            if name in RELEASES:
                machine.enable_peer(peer, f"mirror+{list_uri} --archive-url {first_url}")
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        list(ThreadPoolExecutor().map(lambda machine: machine.require_success("apt-get update --error-on=any"), machines.values()))
        candidates = {name: machine.get_candidate("hello") for name, machine in machines.items()}
        assert candidates["stock apt"] == "2", candidates
        return set(candidates.values()) == {"2"}, f"every update exited 0; candidates {candidates}"


run_check(check_promise)
