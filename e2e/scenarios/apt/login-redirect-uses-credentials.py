#!/usr/bin/env python3
"""apt's credentials apply as without pkgswarm.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of six packages to another host, which redirects a request without the password of auth.conf, mode 600, to a login page.
Expected: every host gets a request for its package with the password. In the control, the hosts answer 401 instead.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.redirects import DOWNLOAD_COMMAND, PACKAGE_NAMES, RedirectedMachine
from lib.site import start_site


def check_promise():
    with start_site() as site:
        authorized_paths = set()

        def require_password(handler):
            if handler.archive_path == "login":
                return handler.send_content(200, b"<html>login</html>")
            if "Authorization" not in handler.headers:
                return handler.send_content(401 if IS_CONTROL else 302, b"", {"Location": handler.server.url + "/login"})
            authorized_paths.add(handler.archive_path)

        client = RedirectedMachine(site, require_password)
        client.write_passwords(client.targets)
        client.enable_peer()
        client.machine.require_success(DOWNLOAD_COMMAND)
        return len(authorized_paths) >= len(PACKAGE_NAMES), (
            f"{len(authorized_paths)} of {len(PACKAGE_NAMES)} packages were requested with the password")


run_check(check_promise)
