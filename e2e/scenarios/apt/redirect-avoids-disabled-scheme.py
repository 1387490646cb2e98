#!/usr/bin/env python3
"""P6: apt's settings apply with pkgswarm as they do with stock apt.

Trigger: `Dir::Bin::Methods::https` is `false`, the peer is stopped, and apt's mirror redirects a source package to https.
Expected: the redirect's target gets no connection, and apt reports the disabled method. The control uses stock apt.
"""

from lib import IS_CONTROL

import hashlib
import select
import socket

from lib.apt import find_error
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site, socket.create_server(("127.0.0.4", 0)) as listener:
        content = b"source package"
        site.archive.write_file("pool/main/hello_1.dsc", content)
        paragraph = ("Package: hello\nBinary: hello\nVersion: 1\nArchitecture: any\nDirectory: pool/main\n"
                     f"Checksums-Sha256:\n {hashlib.sha256(content).hexdigest()} {len(content)} hello_1.dsc\n")
        site.publish_suite([("hello", "1", 1000)], indexes={"main/source/Sources": paragraph.encode()})
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        if not IS_CONTROL:
            machine.enable_peer(peer)
        machine.write_file("etc/apt/sources.list.d/source.list", f"deb-src {site.mirror.url} stable main\n")
        machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        target_url = f"https://127.0.0.4:{listener.getsockname()[1]}"
        site.mirror.intercept = lambda handler: handler.send_content(302, b"", {"Location": target_url + handler.path})
        result = machine.run_script("cd /tmp && apt-get source --download-only hello "
                                    "-o Dir::Bin::Methods::https=false -o Acquire::https::Timeout=2")
        has_connection = bool(select.select([listener], [], [], 0)[0])
        return not has_connection and "explicitly disabled" in result.output, (
            f"the target got a connection: {has_connection}; exit code {result.returncode}, {find_error(result.output)}")


run_check(check_promise)
