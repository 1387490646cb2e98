#!/usr/bin/env python3
"""P8: neither the origin's key nor a peer can make apt install a plain package that the archive has not signed.

Trigger: the origin signs a delta for alpha 2 that yields a package with another file. With --peer, the gateway
answers with such a plain package, of the listed size. Expected: dpkg gets the published alpha, and the upgrade succeeds.
The control has the right delta, and dpkg gets the plain form.
"""
# variants: --peer --late
from lib import IS_CONTROL

import shutil
import sys
import urllib.parse

from lib.archive import generate_content
from lib.check import run_check
from lib.mirror import Mirror
from lib.plain import build_application, start_plain_site
from lib.site import RELEASES


def substitute_delta(site):
    """Stores the delta of a forged package under the name of the real one's, as a prepared result."""
    directory = site.cluster.directory / "forged"
    directory.mkdir()
    real = site.new_packages[0]
    # The forged package needs the size of the real one, which a peer compares first.
    for attempt in range(1000):
        forged = build_application(directory, "alpha", "2", {"usr/lib/alpha/version": bytes([attempt % 200 + 51])})
        if forged.size == real.size:
            break
    assert forged.size == real.size and forged.sha256 != real.sha256, "no forged package has the real size"
    site.cluster.origin.run_command("prepare-deltas", forged.file_path)
    paths = list((site.cluster.origin.state_directory / "deltas").glob(f"{forged.sha256}*"))
    assert paths, "the origin has prepared no delta"
    for path in paths:
        shutil.move(path, path.with_name(path.name.replace(forged.sha256, real.sha256)))


def answer_with_wrong_package(handler):
    size = urllib.parse.parse_qs(urllib.parse.urlsplit(handler.path).query).get("plain-size")
    if size and "alpha" in handler.path:
        return handler.send_content(200, generate_content("forged", int(size[0])), {"Pkgswarm-Plain": "true"})
    return handler.send_content(404, b"")


def check_promise():
    with start_plain_site() as site:
        forges_peer = "--peer" in sys.argv and not IS_CONTROL
        if not IS_CONTROL and not forges_peer:
            substitute_delta(site)
        site.publish_packages(site.new_packages)
        for release in RELEASES:
            machine, peer = site.create_swarm_machine(release)
            options = ""
            if forges_peer:
                gateway = Mirror(intercept=answer_with_wrong_package, host="127.0.0.1")
                machine.remove_gateway_key()
                options = f"-o Acquire::pkgswarm::Gateway=127.0.0.1:{gateway.server_port} -o Acquire::pkgswarm::State-Directory=/nonexistent"
            result = machine.run_script(f"apt-get -y {options} upgrade")
            expected_form, forms = "plain" if IS_CONTROL else "published", site.describe_forms(machine)
            if forms[:1] != [expected_form] or result.returncode:
                return False, f"{release}: form of alpha: expected {expected_form}, actual {forms}: {result.output[-200:]!r}"
            if forges_peer:
                assert any("alpha" in request.path for request in gateway.requests), "the method did not ask the gateway"
            elif not IS_CONTROL:
                assert peer.get_status()["rebuild_failure_total"] == 1, "the peer did not try the delta"
        return True, f"dpkg got the {expected_form} form"


run_check(check_promise)
