#!/usr/bin/env python3
"""P6: a swarm that is behind apt's mirrors hides no update.

Trigger: the first mirror of a remote list refuses connections. The other two need the passwords in auth.conf, mode 600.
The second hangs once it has accepted the password, and the third is ahead of the swarm.
Expected: apt's candidate is the third mirror's version. In the control, auth.conf has mode 644.
"""

from lib import IS_CONTROL

import threading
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
        recovery = threading.Event()

        def require_password(handler):
            return "Authorization" not in handler.headers and handler.send_content(401, b"")

        def delay_response(handler):
            if require_password(handler):
                return True
            recovery.wait()
            return handler.send_content(404, b"")

        def serve_file(handler):
            if require_password(handler):
                return True
            recovery.set()  # apt's own requests then need no timeout.

        mirrors = [Mirror(None, delay_response, "127.0.0.5"), Mirror(site.archive.directory, serve_file, "127.0.0.7")]
        urls = [REFUSING_URL, *(mirror.url for mirror in mirrors)]
        mirror_list = "".join(f"{url}\tpriority:{priority}\n" for priority, url in enumerate(urls, 1))
        list_server = Mirror(intercept=lambda handler: handler.send_content(200, mirror_list.encode()), host="127.0.0.6")
        source_uri, machine = f"mirror+{list_server.url}/mirrors.list", site.create_machine("trixie")
        time.sleep(1)  # The head must be older than --mirror-check-interval.
        machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
        machine.write_file("etc/apt/auth.conf", "".join(f"machine {mirror.url} login user password secret\n" for mirror in mirrors),
                           0o644 if IS_CONTROL else 0o600)
        machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0"; Acquire::pkgswarm::Timeout "60";\n')
        machine.enable_peer(peer, f"{source_uri} --archive-url {REFUSING_URL}").require_success("apt-get update --error-on=any")
        candidate = machine.get_candidate("hello")
        return candidate == "2", f"the update exited 0; candidate: expected 2, actual {candidate}"


run_check(check_promise)
