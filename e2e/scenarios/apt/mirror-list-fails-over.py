#!/usr/bin/env python3
"""P6: with a mirror list and a stopped peer, apt makes the same requests and gets the same results as stock apt.

Trigger: the method requeues each host's first package. The first mirror lacks the packages, and the second one
redirects to a third host. The versions have characters that a URI encodes, and no mirror has the package `absent`.
Expected: exit codes, files and the mirrors' requests equal those of stock apt. So do the errors, except that they
name the fallback's URI, which is at another entry.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

import re

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1+b1~rc1", 1000) for name in ("absent", "hello", "other")])
        (site.mirror.directory / "pool/main/absent_1+b1~rc1_amd64.deb").unlink()
        peer, requests = site.start_peer(), []
        first, second, third = mirrors = [Mirror(site.mirror.directory, host=f"127.0.0.{index}") for index in (4, 5, 6)]

        def handle_request(handler):
            if "/pool/" not in handler.path:
                return False
            requests.append(handler.server.url + handler.path)
            if handler.server is third:
                return False
            handler.send_response(404 if handler.server is first else 302)
            handler.send_header("Location", third.url + handler.path)
            handler.send_header("Content-Length", "0")
            handler.end_headers()
            return True

        def record_downloads(release, uses_peer):
            machine, results = site.create_machine(release), []
            machine.write_file("etc/apt/mirrors.list", f"{first.url}\tpriority:1\n{second.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if uses_peer:
                machine.enable_peer(peer, first.url)
            machine.require_success("apt-get update --error-on=any")
            for names in ("hello", "hello other", "absent hello"):
                requests.clear()
                result = machine.run_script(f"cd /tmp; rm -f *.deb; apt-get download {names}")
                errors = [re.sub(r"127[\d.]+[: ]\d+|\?pkgswarm-fallback", "", line)
                          for line in result.output.splitlines() if line.startswith("E:")]
                results.append((result.returncode, errors, sorted(path.name for path in machine.root.glob("tmp/*.deb")), sorted(requests)))
            return results

        for mirror in mirrors:
            mirror.intercept = handle_request
        peer.kill_process()
        site.cluster.origin.kill_process()
        for release in RELEASES:
            expected, actual = record_downloads(release, False), record_downloads(release, not IS_CONTROL)
            if [result[0] for result in expected] != [0, 0, 100]:
                raise RuntimeError(f"stock apt: expected exit codes 0, 0 and 100, actual {expected}")
            if actual != expected:
                return False, f"{release}: expected {expected}, actual {actual}"
        return True, "exit codes, errors, files and requests equal those of stock apt"


run_check(check_promise)
