#!/usr/bin/env python3
"""P6: a swarm behind its mirrors sends apt to them after --mirror-check-interval (1 s here).

Trigger: publishing has stopped while the mirror advances. The http source redirects to an https server that needs one of
apt's Acquire::https settings, here CaInfo, which the peer does not have.
Expected: after five intervals, apt's candidate is the one that stock apt finds.
--control also sets Acquire::http::CaInfo.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        target = TlsMirror(site.mirror.directory, site.cluster.directory)
        site.mirror.intercept = lambda handler: handler.send_content(301, b"", {"Location": target.url + handler.path})
        peer = site.start_peer("--mirror-check-interval=1s")
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            machine.use_tls_source(target, site.mirror.url)
            if IS_CONTROL:
                machine.write_file("etc/apt/apt.conf", 'Acquire::http::CaInfo "/etc/apt/certificate.pem";\n')
            machine.require_success("apt-get update --error-on=any")
        site.archive.write_suite([("hello", "2", 1000)])
        site.synchronize_mirror()
        time.sleep(5)
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        candidates = {name: machine.get_candidate("hello") for name, machine in machines.items()}
        return len(set(candidates.values())) <= 1, f"every update exits 0; candidates: {candidates}"


run_check(check_promise)
