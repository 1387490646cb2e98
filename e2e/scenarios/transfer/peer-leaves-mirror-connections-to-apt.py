#!/usr/bin/env python3
"""P6: pkgswarm leaves apt's other repositories unaffected.

Trigger: the mirror's nginx allows 4 connections for each address, and also serves a second repository. The origin is slow.
"apt-get update" runs while "apt-get download" fetches packages through the peer.
Expected: the update succeeds. The control runs the same commands with stock apt.
"""

from lib import IS_CONTROL

import subprocess
import time

from lib.apt import find_error
from lib.archive import SignedArchive
from lib.check import run_check, wait_until
from lib.network import limit_source_port_rate
from lib.site import start_site

SERVER_ADDRESS = "127.0.0.5:8080"
ARCHIVE_URL = f"http://{SERVER_ADDRESS}/mirror"


def start_nginx(directory):
    temporary_paths = "".join(f"{kind}_temp_path {directory}/nginx;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; user root; pid {directory}/nginx.pid; events {{}} http {{ access_log {directory}/access.log; {temporary_paths}"
        "limit_conn_zone $binary_remote_addr zone=clients:1m;"
        f"server {{ listen {SERVER_ADDRESS}; root {directory}; limit_conn clients 4; limit_rate 300k; }} }}")
    subprocess.Popen(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])


def check_promise():
    with start_site([ARCHIVE_URL]) as site:
        directory = site.cluster.directory
        site.mirror.intercept = lambda handler: handler.send_content(404, b"")
        start_nginx(directory)
        SignedArchive(directory / "other", site.archive.key).write_suite([("other", "1", 1000)])
        site.publish_suite([(f"large{index}", "1", 5_000_000) for index in range(24)])
        machine = site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb {ARCHIVE_URL} stable main\ndeb http://{SERVER_ADDRESS}/other stable main\n")
        if not IS_CONTROL:
            machine.enable_peer(site.start_peer(), ARCHIVE_URL)
        machine.require_success("apt-get update --error-on=any")
        limit_source_port_rate(site.cluster.origin.url, "1mbit")
        download = machine.start_script("cd /tmp && apt-get download '^large'")
        wait_until(lambda: any((machine.root / "tmp").glob("*.deb")), "download started", 30)
        time.sleep(3)
        result = machine.run_script("apt-get update --error-on=any")
        if download.poll() is not None and result.returncode == 0:
            raise RuntimeError("the download ended before the update")
        return result.returncode == 0, f"apt-get update exited {result.returncode}: {find_error(result.output)}"


run_check(check_promise)
