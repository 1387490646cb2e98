#!/usr/bin/env python3
"""A hold lasts until `unhold`, also while the peer is stopped.

Trigger: the held peer stops, and apt runs in a container without the peer's state directory.
With --damaged, apt can read that directory, but apt-overrides.json is truncated.
With --other-mirror, the peer keeps running, and the source changes to a mirror outside the roster and Archive-URLs.
Expected: `apt-get update` fails or keeps the held version. The control has the intact state directory.
"""
# variants: --damaged --other-mirror

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

VARIANT = "--control" if IS_CONTROL else [*sys.argv, "--container"][1]


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, machine = site.start_peer(), site.create_machine("trixie")
        if VARIANT == "--container":
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
        else:
            machine.enable_peer(peer)
        peer.run_command("hold")
        site.publish_suite([("hello", "2", 1000)])
        machine.require_success("apt-get update --error-on=any")
        assert machine.get_candidate("hello") == "1", "the hold does not apply while the peer runs"
        if VARIANT == "--other-mirror":
            machine.write_file("etc/apt/sources.list", f"deb {Mirror(site.mirror.directory, host='127.0.0.4').url} stable main\n")
        else:
            peer.kill_process()
        if VARIANT == "--damaged":
            overrides_path = peer.state_directory / "apt-overrides.json"
            overrides_path.write_bytes(overrides_path.read_bytes()[:-1])
        result = machine.run_script("apt-get update && apt-get --yes install hello")
        version = machine.get_installed_version("hello")
        return version != "2", f"exit code {result.returncode}; installed version on hold: expected 1 or None, actual {version}"


run_check(check_promise)
