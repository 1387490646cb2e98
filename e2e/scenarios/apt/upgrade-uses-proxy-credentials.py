#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: apt uses a proxy whose credentials are in /etc/apt/auth.conf, with mode 0600. The mirror lacks the newest publish,
and the peer has no room for the package, so the method requests it from the origin.
With --container, apt cannot read the peer's state directory.
Expected: the upgrade succeeds. The control's auth.conf has mode 0644.
"""
# variants: --container

from lib import IS_CONTROL

import base64
import http.server
import sys
import threading

from lib.apt import find_error
from lib.check import run_check
from lib.httpclient import fetch_url
from lib.site import RELEASES, start_site


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        is_authorized = self.headers["Proxy-Authorization"] == "Basic " + base64.b64encode(b"user:example").decode()
        status_code, body = fetch_url(self.path) if is_authorized else (407, b"")
        self.server.status_codes.append(status_code)
        self.send_response(status_code)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        proxy = http.server.ThreadingHTTPServer(("127.0.0.4", 0), ProxyHandler)
        proxy.status_codes, proxy_url = [], f"http://127.0.0.4:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy_url}";\n')
            machine.write_file("etc/apt/auth.conf", f"machine {proxy_url} login user password example\n", 0o644 if IS_CONTROL else 0o600)
            if name in RELEASES and "--container" in sys.argv:
                machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
            elif name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 2_000_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=False))
        results = {name: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), f"the proxy answered 407 {proxy.status_codes.count(407)} times; " + "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
