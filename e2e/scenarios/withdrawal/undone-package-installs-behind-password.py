#!/usr/bin/env python3
"""HW3, HW7: the method's query for withdrawals uses auth.conf, whichever command runs ("with its proxy, certificates and passwords").

Trigger: a firewall permits only apt's proxy, whose password is in auth.conf with mode 600. The peer is stopped.
The machine knows a withdrawal, the publisher undoes it, and `apt-get install` requests the package.
With --library, the machine has missed a withdrawal instead, and python-apt's `fetch_binary` downloads the package outside
apt's cache, so no hook follows.
Expected: the package installs; with --library, the download fails. In the control, auth.conf has mode 644.
"""
# variants: --library

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.httpclient import fetch_url
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import RELEASES, start_site

PATH = "pool/main/hello_1_amd64.deb"
USES_LIBRARY = "--library" in sys.argv
LIBRARY_SCRIPT = "import apt; print(apt.Cache()['hello'].candidate.fetch_binary('/tmp'))\n"


def forward_request(handler):
    if "Proxy-Authorization" not in handler.headers:
        return handler.send_content(407, b"")
    return handler.send_content(*fetch_url(handler.path, 30))


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, proxy = site.start_peer("--prefetch=off"), Mirror(intercept=forward_request, host="127.0.0.4")
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}"; Acquire::pkgswarm::Timeout "30";\n')
            machine.write_file("etc/apt/auth.conf", f"machine {proxy.url} login user password secret\n", 0o644 if IS_CONTROL else 0o600)
            machine.write_file("download.py", LIBRARY_SCRIPT)
            machine.require_success("apt-get update --error-on=any")
        if not USES_LIBRARY:
            site.cluster.origin.run_command("withdraw", PATH)
            wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        peer.stop_process()
        site.cluster.origin.run_command("withdraw", *([] if USES_LIBRARY else ["--undo"]), PATH)
        ports = ", ".join(tracker.address.rsplit(":", 1)[1] for tracker in site.cluster.trackers)
        run_command("nft", "-f", "-", input="table inet firewall { chain output { type filter hook output priority 0; "
                                            f"meta skuid != 0 tcp dport {{ {ports} }} reject with tcp reset; }}\n}}\n")
        if USES_LIBRARY:
            results = {release: machine.run_script("python3 /download.py") for release, machine in machines.items()}
            assert all(result.returncode == 0 or "withdrawn" in result.output for result in results.values()), results
            return all(result.returncode for result in results.values()), "; ".join(
                f"{release}: withdrawn package delivered: {result.returncode == 0}" for release, result in results.items())
        results = {release: machine.run_script("apt-get --yes install hello") for release, machine in machines.items()}
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{release}: exit code {result.returncode}, {find_error(result.output)}" for release, result in results.items())


run_check(check_promise)
