#!/usr/bin/env python3
"""apt refuses a package that was withdrawn while the peer was stopped, if a mirror reports the withdrawal.

Trigger: the roster has twelve mirrors. apt's proxy permits only the one in the sources, which has the withdrawal.
Expected: ten of ten installations fail. In the control, the proxy permits every server, and the withdrawal precedes the stop.
With --option, the proxy permits every server, but is set with `apt-get -o`; in the control it is in apt.conf.d.
Expected then: no mirror receives a direct request.
"""
# variants: --option
# needs-idle-host

from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

USES_OPTION = "--option" in sys.argv


def check_promise():
    other_mirrors = [Mirror(host=f"127.0.0.{20 + index}") for index in range(11)]
    with start_site([mirror.url for mirror in other_mirrors]) as site:
        def filter_request(handler):
            return not (IS_CONTROL or USES_OPTION or handler.path.startswith(site.mirror.url)) and handler.send_content(403, b"")

        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer()
        proxy = Mirror(site.mirror.directory, filter_request, "127.0.0.50")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        option = f"-o Acquire::http::Proxy={proxy.url}" if USES_OPTION and not IS_CONTROL else ""
        for machine in machines:
            if not option:
                machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}";\n')
            machine.require_success(f"apt-get {option} update --error-on=any")
        if not IS_CONTROL:
            peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        if IS_CONTROL:
            wait_until(lambda: '"withdrawals"' in (peer.state_directory / "apt-overrides.json").read_text(), "withdrawal saved")
        site.synchronize_mirror()
        for node in site.cluster.nodes:
            node.kill_process()  # Every later request comes from apt.
        mirrors = [site.mirror, *other_mirrors]
        for mirror in mirrors:
            mirror.requests.clear()
        exit_codes = [machine.run_script(f"apt-get {option} --yes --reinstall install harmful").returncode for machine in machines * 5]
        direct_request_count = sum(len(mirror.requests) for mirror in mirrors)
        return direct_request_count == 0 and 0 not in exit_codes, (
            f"withdrawn package installed in {exit_codes.count(0)} of 10 runs; {direct_request_count} requests bypassed the proxy")


run_check(check_promise)
