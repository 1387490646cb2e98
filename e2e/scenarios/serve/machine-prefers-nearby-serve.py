#!/usr/bin/env python3
"""A package crosses the link to the upstream once, because machines take it from an idle `serve` that is faster.

Trigger: the upstream sends 20 Mbit/s, and `serve` has no limit. The first machine downloads a package of 4 MB.
Expected: the upstream sends at most a quarter of it again. In the control, the upstream answers 503.
"""

# intermittent-failure: the upstream sent \d+ of 4000000 bytes again

from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

PACKAGE_SIZE = 4_000_000


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--architecture", "amd64")
        site.archive.write_suite([("hello", "1", PACKAGE_SIZE)])
        site.serve.start_process()
        site.wait_for_release()
        apt = site.create_machine("machine", 'APT::Architectures { "amd64"; };')
        site.join_machine(apt)
        apt.update_lists().check_returncode()
        site.upstream.bytes_per_second = 2_500_000
        if IS_CONTROL:
            site.upstream.intercept = lambda handler: handler.send_content(503, b"")
        initial_bytes = site.upstream.sent_bytes
        apt.run_program("apt-get", "download", "hello", cwd=apt.directory).check_returncode()
        sent_bytes = site.upstream.sent_bytes - initial_bytes
        return sent_bytes <= PACKAGE_SIZE / 4, f"the upstream sent {sent_bytes} of {PACKAGE_SIZE} bytes again"


run_check(check_promise)
