#!/usr/bin/env python3
"""P6: the requests that pkgswarm adds obey the administrator's `Dir::Bin::Methods`, as apt's own do.

Trigger: the origin has an https URL, and the administrator's https method is a script that records its start and exits.
With --disabled, that setting is "false". The peer is stopped, so the withdrawal check would ask the origin.
Expected, on apt 2.6 and apt 3: the installation succeeds, and the origin's URL gets no connection.
The control has no such setting, and expects a connection.
"""
# variants: --disabled
from lib import IS_CONTROL

import select
import socket
import sys

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

IS_DISABLED = "--disabled" in sys.argv[1:]


def has_connection(listener):
    return bool(select.select([listener], [], [], 0)[0])


def check_release(site, release):
    """Returns whether the origin's URL got a connection, and whether the administrator's method ran."""
    with socket.create_server(("127.0.0.4", 0)) as listener:
        peer = site.start_peer()
        origin_url = f"https://127.0.0.4:{listener.getsockname()[1]}"
        site.cluster.change_roster("set-origin", origin_url)
        wait_until(lambda: origin_url in (peer.state_directory / "apt-overrides.json").read_text(), "the peer has the roster")
        peer.stop_process()
        while has_connection(listener):  # These are the peer's.
            listener.accept()[0].close()
        machine = site.create_machine(release).enable_peer(peer)
        machine.write_file("usr/local/bin/own-method", "#!/bin/sh\ntouch /tmp/own-method-ran\n", 0o755)
        if not IS_CONTROL:
            program = "false" if IS_DISABLED else "/usr/local/bin/own-method"
            machine.write_file("etc/apt/apt.conf.d/50method", f'Dir::Bin::Methods::https "{program}";\n')
        # The timeout leaves each request 3 s to start, also on a loaded host.
        machine.require_success("apt-get update --error-on=any && apt-get --yes -o Acquire::pkgswarm::Timeout=15 install hello")
        return has_connection(listener), (machine.root / "tmp/own-method-ran").exists()


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        actual = [check_release(site, release) for release in RELEASES]
        expected = [(IS_CONTROL, not IS_CONTROL and not IS_DISABLED)] * len(RELEASES)
        return actual == expected, f"connection, start of the administrator's method: expected {expected}, actual {actual}"


run_check(check_promise)
