#!/usr/bin/env python3
"""apt fails a withdrawn file, also if it only downloads.

Trigger: the peer has missed a withdrawal, and reaches no server of the roster. apt's own mirror has the withdrawal.
Expected: `apt-get download` and `--download-only` refuse the package. In the control, the peer is stopped instead.
With --stored, the peer has a copy of the package. With --unknown, the package is newer than the peer's generation.
"""
# variants: --stored --unknown

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

COMMANDS = ("download", "--download-only install")


def check_promise():
    with start_site() as site:
        site.publish_suite([("other" if "--unknown" in sys.argv else "harmful", "1", 1000)])
        peer, source = site.start_peer("--prefetch=off"), Mirror(site.archive.directory, host="127.0.0.4")
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "15";\n')
            machine.enable_peer(peer, source.url).require_success("apt-get update --error-on=any")
        if "--stored" in sys.argv:
            machines[0].require_success("cd /tmp && apt-get download harmful && rm harmful_*")
        peer.kill_process()
        if "--unknown" in sys.argv:
            site.publish_suite([("harmful", "1", 1000)])
            for machine in machines:
                machine.require_success("apt-get update --error-on=any")
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        for server in (site.cluster.origin, *site.cluster.trackers):
            server.kill_process()
        site.mirror.shutdown()
        site.mirror.server_close()
        if not IS_CONTROL:
            peer.start_process(timeout_s=60)
        results = [machine.run_script(f"cd /tmp && apt-get --yes {command} harmful") for machine in machines for command in COMMANDS]
        assert all(result.returncode == 0 or "withdrawn" in result.output for result in results), [result.output for result in results]
        accepted_count = sum(result.returncode == 0 for result in results)
        return accepted_count == 0, f"apt accepted the withdrawn package in {accepted_count} of {len(results)} commands"


run_check(check_promise)
