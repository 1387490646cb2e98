#!/usr/bin/env python3
"""A process on the port of a recorded forwarder cannot end a withdrawal, or forge an unsigned release file.

`apt enable --gateway` names an HTTP proxy in front of the gateway, so no signature covers apt's connection.
Trigger: that process passes on each challenge and its signatures, but omits the withdrawals.
With --unsigned, the archive has no signature, the source has trusted=yes, and the process serves another suite's files.
Expected, on apt 2.6 and apt 3: apt refuses the withdrawn package, or does not get the forged version.
The control changes no response. With --unsigned, apt must then get the peer's later release.
"""
# variants: --unsigned
from lib import IS_CONTROL

import http.client
import http.server
import json
import sys
import urllib.parse

from lib.archive import SignedArchive
from lib.check import run_check, wait_until
from lib.network import allocate_address, split_address
from lib.process import start_thread
from lib.site import RELEASES, start_site

IS_UNSIGNED = "--unsigned" in sys.argv


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def do_GET(self):
        connection = http.client.HTTPConnection(self.server.peer_address, timeout=60)
        connection.request(self.command, self.path, headers=dict(self.headers))
        response = connection.getresponse()
        status, content = self.server.edit_response(urllib.parse.urlsplit(self.path).path, response.status, response.read())
        self.send_response(status)
        for name, value in response.getheaders():
            if name.startswith("Pkgswarm-"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content if self.command == "GET" else b"")

    do_HEAD = do_GET


def check_promise():
    with start_site() as site:
        def write_suite(archive, version):
            archive.write_suite([("hello", version, 1000)])
            if IS_UNSIGNED:
                (archive.directory / "dists/stable/InRelease").unlink()

        write_suite(site.archive, "1")
        site.cluster.publish_archive()
        site.synchronize_mirror()
        peer, address = site.start_peer(), allocate_address()
        proxy = http.server.ThreadingHTTPServer(split_address(address), Proxy)
        proxy.peer_address, proxy.edit_response = peer.http_address, lambda _, status, content: (status, content)
        start_thread(proxy.serve_forever)
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {'[trusted=yes]' if IS_UNSIGNED else ''} {site.mirror.url} stable main\n")
            # On a busy host, the detection of the forwarder can time out.
            wait_until(lambda machine=machine: not machine.run_script(
                f"pkgswarm apt enable --gateway {address} && grep gateway_is_forwarded /etc/apt/pkgswarm-methods/apt-overrides.json"
            ).returncode, "apt has recorded the forwarder", 60)
            machine.require_success("apt-get update --error-on=any && apt-get --yes --download-only install hello")
        forged = SignedArchive(site.cluster.directory / "forged", site.archive.key)
        forged.release_time = site.archive.release_time + 600
        write_suite(forged, "9")

        def edit_response(path, status, content):
            forged_path = forged.directory / path.removeprefix("/-/apt/").lstrip("/")
            if IS_UNSIGNED and forged_path.is_file():
                return 200, forged_path.read_bytes()
            if not IS_UNSIGNED and path.endswith("/apt-overrides.json"):
                return 200, json.dumps(json.loads(content) | {"withdrawals": {}, "current": True}).encode()
            return status, content

        if not IS_CONTROL:
            proxy.edit_response = edit_response
        if IS_UNSIGNED:
            write_suite(site.archive, "2")
            peer.wait_for_generation(site.cluster.publish_archive())
            for machine in machines:
                print(machine.run_script("apt-get -o Acquire::pkgswarm::Timeout=30 update").output)
            expected, actual = "2" if IS_CONTROL else "1", [machine.get_candidate("hello") for machine in machines]
        else:
            site.cluster.origin.run_command("withdraw", "pool/main/hello_1_amd64.deb")
            wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
            for machine in machines:
                print(machine.run_script("apt-get --yes install hello").output)
            expected, actual = None, [machine.get_installed_version("hello") for machine in machines]
        return actual == [expected] * len(machines), f"version of hello: expected {expected}, actual {actual}"


run_check(check_promise)
