#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s, also with credentials.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of six packages to another host, which needs the password in auth.conf, mode 600. The hosts deliver once all six have
a request with the password, or 20 s after the first. With --proxy, only apt's proxy needs the password.
Expected: all hosts transfer concurrently, as with stock apt. In the control, pkgswarm is not enabled.
"""
# variants: --proxy

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.redirects import ConcurrencyMeter, RedirectedMachine
from lib.site import start_site

RESPONSE_TIMEOUT_S = 20
USES_PROXY = "--proxy" in sys.argv


def check_promise():
    with start_site() as site:
        meter = ConcurrencyMeter(RESPONSE_TIMEOUT_S)
        header_name, refusal_status = ("Proxy-Authorization", 407) if USES_PROXY else ("Authorization", 401)

        def require_password(handler):
            if header_name not in handler.headers:
                return handler.send_content(refusal_status, b"")
            meter.delay_response(handler)

        client = RedirectedMachine(site, require_password)
        protected_servers = client.targets
        if USES_PROXY:
            protected_servers = [proxy := Mirror(site.archive.directory, require_password, "127.0.0.50")]
            client.machine.write_file("etc/apt/apt.conf.d/20proxy",
                                      f'Acquire::http::Proxy "{proxy.url}"; Acquire::http::Proxy::127.0.0.4 "DIRECT";\n')
        client.write_passwords(protected_servers)
        if not IS_CONTROL:
            client.enable_peer()
        return meter.check_download(client)


run_check(check_promise)
