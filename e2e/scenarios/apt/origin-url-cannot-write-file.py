#!/usr/bin/env python3
"""The signing key can name servers, but cannot write a file on a machine (SEC1; security.md, "Who is trusted").

The peer is stopped, so the withdrawal check asks the origin through apt's own http method.
Trigger: the roster's origin URL has a fragment with newlines and the headers of another request, whose Filename is in /etc.
root then runs "apt-get download" in its home directory, for which apt disables its sandbox.
With --install, root runs "apt-get install", and the Filename is in /var/tmp, which _apt can write.
With --released-swarm, the origin and the peer are of the previous release, which signs and saves that URL. They are upgraded afterwards,
and must start and accept another URL. --released-swarm-install combines both.
Expected: no such file exists. The control has an origin URL without that fragment.
"""
# variants: --install --released-swarm --released-swarm-install
from lib import IS_CONTROL

import json
import os
import sys

from lib.check import run_check, wait_until
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

VARIANT = " ".join(sys.argv[1:])
MARKER_PATH, COMMAND = (("var/tmp/marker", "apt-get --yes install hello") if "install" in VARIANT else
                        ("etc/marker", "chmod 700 /root && cd /root && apt-get download hello"))
SWARM_BINARY = os.environ["PKGSWARM_RELEASED_BINARY"] if "--released-swarm" in VARIANT else None


def check_promise():
    with start_site(binary_path=SWARM_BINARY) as site:
        cluster = site.cluster
        server = Mirror(intercept=lambda handler: handler.send_content(200, b"marker\n"), host="127.0.0.9")
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        cluster.binary_path = cluster.tested_binary_path
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        # apt's header names ignore case, and those of pkgswarm do not.
        fragment = f"#\nuri: {server.url}/marker\nFilename: /{MARKER_PATH}\n\n600 URI Acquire\nX: "
        origin_url = f"{server.url}/" + ("" if IS_CONTROL else fragment)
        if (result := cluster.origin.try_command("roster", "set-origin", origin_url)).returncode:
            assert not IS_CONTROL and not SWARM_BINARY, result.stderr
            return True, f"the origin has refused the URL: {result.stderr!r}"
        wait_until(lambda: json.loads((peer.state_directory / "apt-overrides.json").read_text())["origin_url"] != cluster.origin.url,
                   "the peer has the roster")
        peer.stop_process()
        results = {}
        for release, machine in machines.items():
            machine.require_success(COMMAND)
            path = machine.root / MARKER_PATH
            results[release] = (path.read_bytes(), f"uid {path.stat().st_uid}") if path.exists() else None
        if SWARM_BINARY:
            cluster.upgrade_nodes()
            peer.start_process()
            cluster.change_roster("set-rollout", "50")
            cluster.change_roster("set-origin", cluster.origin.url)
            wait_until(lambda: json.loads((peer.state_directory / "apt-overrides.json").read_text()).get("origin_url") == cluster.origin.url,
                       "the peer has the corrected roster")
        return not any(results.values()), f"/{MARKER_PATH}: expected no file, actual {results}"


run_check(check_promise)
