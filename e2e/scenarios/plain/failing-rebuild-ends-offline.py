#!/usr/bin/env python3
"""P6: apt fails on an offline machine, and does not wait forever, if a rebuild advances and then fails.

Trigger: the peer stores the deltas of an upgrade. apt's cache is then emptied, an installed file of each package changes,
and every server is down. Expected: apt exits with 100 within 60 s. In the control the files are intact, and apt succeeds.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machine, _ = site.create_swarm_machine("bookworm")
        forms, result = site.run_until_dpkg(machine, "apt-get -y upgrade; apt-get clean")
        assert forms == ["plain"] * 2, result.output
        for name in [] if IS_CONTROL else ["alpha", "beta"]:
            (machine.root / f"usr/lib/{name}/version").write_text("2")
        for server in site.cluster.servers:
            server.kill_process()
        site.mirror.intercept = lambda handler: handler.send_content(503, b"")
        result = machine.run_script("timeout 60 apt-get -y -o Acquire::Retries=0 -o Acquire::http::Timeout=3 upgrade")
        expected = 0 if IS_CONTROL else 100
        return result.returncode == expected, f"exit code: expected {expected}, actual {result.returncode}"


run_check(check_promise)
