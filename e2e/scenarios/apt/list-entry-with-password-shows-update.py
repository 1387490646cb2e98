#!/usr/bin/env python3
"""P6: a swarm that is behind apt's mirrors hides no update.

Trigger: the first mirror of a remote list refuses connections. The second one is ahead of the swarm,
is not in `Archive-URLs`, and needs the password in auth.conf, mode 600.
Expected: apt's candidate is the version that stock apt finds. In the control, auth.conf has mode 644.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

REFUSING_URL = "http://127.0.0.4:8443"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off", "--mirror-check-interval=1s")
        site.archive.write_suite([("hello", "2", 1000)])
        mirror = Mirror(site.archive.directory, host="127.0.0.5")
        mirror.intercept = lambda handler: "Authorization" not in handler.headers and handler.send_content(401, b"")
        mirror_list = f"{REFUSING_URL}\tpriority:1\n{mirror.url}\tpriority:2\n"
        list_server = Mirror(intercept=lambda handler: handler.send_content(200, mirror_list.encode()), host="127.0.0.6")
        source_uri, candidates = f"mirror+{list_server.url}/mirrors.list", []
        time.sleep(1)  # The head must be older than --mirror-check-interval.
        for uses_peer in (False, True):
            machine = site.create_machine("trixie")
            machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
            machine.write_file("etc/apt/auth.conf", f"machine {mirror.url} login user password secret\n", 0o644 if IS_CONTROL else 0o600)
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "1"; Acquire::pkgswarm::Timeout "60";\n')
            if uses_peer:
                machine.enable_peer(peer, f"{source_uri} --archive-url {REFUSING_URL}")
            machine.require_success("apt-get update --error-on=any")
            candidates.append(machine.get_candidate("hello"))
        assert candidates[0] == "2", candidates
        return candidates[1] == "2", f"the update exited 0; candidate: expected 2, actual {candidates[1]}"


run_check(check_promise)
