#!/usr/bin/env python3
"""P6: the origin supplies a source package that a lagging redirect target lacks.

Trigger: the peer stops after `apt update`. The mirror redirects to a lagging host whose password is in auth.conf, mode 600.
Expected: `apt-get source` succeeds. The control's host needs no password.
"""

from lib import IS_CONTROL

import hashlib

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        content = b"Format: 1.0\nSource: hello\n"
        site.archive.write_file("pool/main/hello_2.dsc", content)
        sources = ("Package: hello\nBinary: hello\nVersion: 2\nArchitecture: any\nDirectory: pool/main\n"
                   f"Checksums-Sha256:\n {hashlib.sha256(content).hexdigest()} {len(content)} hello_2.dsc\n\n")
        generation = site.publish_suite([("hello", "2", 1000)], False, indexes={"main/source/Sources": sources.encode()})
        target = Mirror(site.mirror.directory, host="127.0.0.5")
        if not IS_CONTROL:
            target.intercept = lambda handler: "Authorization" not in handler.headers and handler.send_content(401, b"")
        source = Mirror(host="127.0.0.4")
        source.intercept = lambda handler: handler.send_content(302, b"", {"Location": target.url + handler.path})
        peer = site.start_peer("--prefetch=off")
        peer.wait_for_generation(generation)
        machine = site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb-src {source.url} stable main\n")
        machine.write_file("etc/apt/auth.conf", f"machine {target.url} login user password secret\n", 0o600)
        machine.enable_peer(peer, source.url)
        machine.require_success("apt-get -o Acquire::pkgswarm::Timeout=60 update --error-on=any")
        peer.kill_process()
        result = machine.run_script("cd /tmp && apt-get --download-only source hello=2")
        return result.returncode == 0, f"exit code {result.returncode}, {find_error(result.output)}"


run_check(check_promise)
