#!/usr/bin/env python3
"""apt's credentials apply as without pkgswarm.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of six packages to another host, which redirects a request without the password of auth.conf, mode 600, to a login page.
Expected: every host gets a request for its package with the password. In the control, the hosts answer 401 instead.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

PACKAGE_NAMES = [f"package{index}" for index in range(6)]


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 6_000_000) for name in PACKAGE_NAMES])
        authorized_paths = set()

        def require_password(handler):
            if handler.archive_path == "login":
                return handler.send_content(200, b"<html>login</html>")
            if "Authorization" not in handler.headers:
                return handler.send_content(401 if IS_CONTROL else 302, b"", {"Location": handler.server.url + "/login"})
            authorized_paths.add(handler.archive_path)

        targets = {f"pool/main/{name}_1_amd64.deb": Mirror(site.archive.directory, require_password, f"127.0.1.{index + 1}")
                   for index, name in enumerate(PACKAGE_NAMES)}
        source = Mirror(site.archive.directory, host="127.0.0.4")
        source.intercept = lambda handler: handler.archive_path in targets and handler.send_content(
            302, b"", {"Location": targets[handler.archive_path].url + handler.path})
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        state_directory.mkdir()
        site.mount_file_system(state_directory, "-t", "tmpfs", "-o", "size=250000000,mode=755", "tmpfs")
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.require_success("apt-get update --error-on=any")
        machine.write_file("etc/apt/auth.conf", "".join(
            f"machine {target.url} login user password secret\n" for target in targets.values()), 0o600)
        machine.enable_peer(peer, source.url).require_success(
            "apt-get -o Acquire::pkgswarm::Timeout=60 --yes --download-only install " + " ".join(PACKAGE_NAMES))
        return len(authorized_paths) >= len(targets), f"{len(authorized_paths)} of {len(targets)} packages were requested with the password"


run_check(check_promise)
