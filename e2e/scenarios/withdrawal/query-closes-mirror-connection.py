#!/usr/bin/env python3
"""P6: with a stopped peer, a download succeeds if it does with stock apt.

Trigger: the peer and the origin are stopped. apt's mirror needs the password in auth.conf, mode 600, and allows one
connection for each client. It answers 503 on a further one, unless the first closes within 10 s.
Expected: `apt-get --download-only install` succeeds, and with --download, `apt-get download` does.
In the control, auth.conf has mode 644.
"""
# variants: --download

from lib import IS_CONTROL

import sys
import threading

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror, MirrorHandler
from lib.site import RELEASES, start_site

CONNECTION_TIMEOUT_S = 10
CONNECTION_LOCK = threading.Lock()


class LimitingHandler(MirrorHandler):
    def handle(self):
        self.is_admitted = CONNECTION_LOCK.acquire(timeout=CONNECTION_TIMEOUT_S)
        try:
            super().handle()
        finally:
            if self.is_admitted:
                CONNECTION_LOCK.release()


def refuse_request(handler):
    if handler.is_admitted and "Authorization" in handler.headers:
        return False
    return handler.send_content(401 if handler.is_admitted else 503, b"Refused", {"Connection": "close"})


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, source = site.start_peer("--prefetch=off"), Mirror(site.mirror.directory, refuse_request, "127.0.0.4")
        source.RequestHandlerClass = LimitingHandler
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
            machine.write_file("etc/apt/auth.conf", f"machine {source.url} login user password secret\n", 0o644 if IS_CONTROL else 0o600)
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::Retries "0"; Acquire::pkgswarm::Timeout "60";\n')
            machine.require_success("apt-get update --error-on=any")
            if name in RELEASES:
                machine.enable_peer(peer, source.url)
        peer.kill_process()
        site.cluster.origin.kill_process()
        command = "download" if "--download" in sys.argv else "--download-only install"
        results = {name: machine.run_script(f"cd /tmp && apt-get --yes {command} hello") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
