#!/usr/bin/env python3
"""A desktop's user sees what pkgswarm has saved: in one line of apt, in `status` without root, and on the page.

Trigger: apt upgrades two packages from deltas, on a terminal. A user without privileges then asks the restarted peer.
Expected: one line with the peer's figures, and a summary with the same ones. That user can call nothing else, and only a loopback
client sees the package names. In the control apt's output is a pipe, and has no such line.
"""
from lib import IS_CONTROL

import http.client
import json
import re
import shlex
import subprocess

from lib.check import run_check
from lib.plain import start_plain_site
from lib.process import run_command
from lib.report import compare_report
from lib.site import MACHINE_ENVIRONMENT

SEND_HOLD = """import socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect("\\0" + sys.argv[1])
connection.sendall(b'POST /v1/hold HTTP/1.0\\r\\nContent-Length: 16\\r\\n\\r\\n{"on_hold":true}')
print(connection.recv(100))"""


def run_unprivileged(*arguments):
    return subprocess.run(arguments, text=True, capture_output=True, user=65534, group=65534, extra_groups=[])


def run_on_terminal(machine, script):
    return run_command("script", "-qec", shlex.join(["chroot", str(machine.root), "sh", "-c", script]), "/dev/null",
                       env=MACHINE_ENVIRONMENT, stdin=subprocess.DEVNULL)


def fetch_recent(peer, host):
    connection = http.client.HTTPConnection(peer.http_address, timeout=30)
    connection.request("GET", "/-/recent.json", headers={"Host": host})
    response = connection.getresponse()
    return sorted(delivery["path"] for delivery in json.load(response)) if response.status == 200 else response.status


def check_promise():
    with start_plain_site() as site:
        site.cluster.directory.chmod(0o755)
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("trixie")
        output = machine.require_success("apt-get -y upgrade") if IS_CONTROL else run_on_terminal(machine, "apt-get -y upgrade")
        lines = re.findall(r"pkgswarm: (peers sent .*)\.", output)
        assert site.describe_forms(machine) == ["plain"] * 2, output
        paths = sorted(package.archive_path for package in site.new_packages)
        recent = [fetch_recent(peer, host) for host in (peer.http_address, "rebound.example")]
        matches, observation = compare_report(site.cluster, {"package_bytes": sum(package.file_path.stat().st_size for package in site.new_packages)})
        if not matches:
            return False, observation

        peer.stop_process()
        peer.start_process()
        status = run_unprivileged(peer.binary_path, "status", "--state-directory", peer.state_directory)
        print(output, status.stdout, status.stderr)
        summary = status.stdout.split("\n\n")[0].splitlines()
        saved = [line.removeprefix("Saved:").strip() for line in summary if line.startswith("Saved:") and "deltas saved 0 B" not in line]
        run_unprivileged(peer.binary_path, "hold", "--state-directory", peer.state_directory)
        directory = peer.state_directory.stat()
        assert "HTTP/1" in run_unprivileged("/usr/bin/python3", "-c", SEND_HOLD, f"pkgswarm-status-{directory.st_dev}-{directory.st_ino}").stdout
        expected = ([] if IS_CONTROL else saved, 5, 1, [paths, 403], False)
        actual = (lines, len(summary), len(saved), recent, peer.get_status()["on_hold"])
        return actual == expected, f"apt's lines, summary lines, savings, recent packages, hold: expected {expected}, actual {actual}"


run_check(check_promise)
