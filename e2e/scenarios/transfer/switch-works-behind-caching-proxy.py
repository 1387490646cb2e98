#!/usr/bin/env python3
"""A peer that reaches only mirrors follows generations, also through a proxy.

Trigger: the proxy allows only the mirror. Like Squid, it answers from its cache unless the request has
"Cache-Control: max-age=0" or "no-cache", which apt sends for release files. It has cached the previous InRelease.
Expected: the peer switches to the next generation. The control's proxy has no cache.
"""

from lib import IS_CONTROL

import contextlib
import os
import re

from lib.check import run_check, wait_until
from lib.httpclient import fetch_url
from lib.mirror import Mirror
from lib.site import SERVER_HOST, start_remote_site


def check_promise():
    cached_responses = {}

    def forward_request(handler):
        if not handler.path.startswith(site.mirror.url):
            return handler.send_content(403, b"")
        needs_validation = IS_CONTROL or re.search("max-age=0|no-cache", handler.headers.get("Cache-Control", ""))
        response = cached_responses.get(handler.path)
        if needs_validation or not response or response[0] != 200:
            response = cached_responses[handler.path] = fetch_url(handler.path)
        return handler.send_content(*response)

    proxy_port = Mirror(intercept=forward_request, host="0.0.0.0").server_port
    proxy_url = f"http://{SERVER_HOST}:{proxy_port}"
    with start_remote_site() as site:
        site.run_server_script("nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }; "
                               f"add rule inet test input iifname server tcp dport != {proxy_port} reject with tcp reset'")
        os.environ.update(HTTP_PROXY=proxy_url, http_proxy=proxy_url, NO_PROXY="", no_proxy="")
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--poll-interval=1s")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy_url}";\n')
        machine.require_success("apt-get update --error-on=any")
        generation = site.publish_suite([("hello", "2", 1000)])
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: peer.get_status()["generation"] == generation, "peer switched", 90)
        actual_generation = peer.get_status()["generation"]
        result = machine.run_script("apt-get update --error-on=any")
        print(peer.log_path.read_text())
        return actual_generation == generation, (f"generation: expected {generation}, actual {actual_generation}; "
                                                 f"apt update then exited {result.returncode} after {result.duration_s:.1f} s")


run_check(check_promise)
