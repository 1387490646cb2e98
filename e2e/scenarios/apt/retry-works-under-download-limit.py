#!/usr/bin/env python3
"""P6: apt retries a transient failure as it would without pkgswarm.

Trigger: apt has a Dl-Limit. Another repository answers the first request for its InRelease file with 503.
Expected: `apt-get update` succeeds, and no server receives a request for the method's retry timer.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

FAILING_PATH = "dists/other/InRelease"


def update_lists(site, peer, archive, release):
    def fail_first_request(handler):
        is_first_request = [request.path for request in mirror.requests].count(FAILING_PATH) == 1
        return handler.archive_path == FAILING_PATH and is_first_request and handler.send_content(503, b"busy")

    mirror, machine = Mirror(archive.directory, fail_first_request, "127.0.0.4"), site.create_machine(release)
    machine.write_file("etc/apt/sources.list.d/other.list", f"deb {mirror.url} other main\n")
    machine.write_file("etc/apt/apt.conf.d/50limit", 'Acquire::http::Dl-Limit "1000";\n')
    if not IS_CONTROL:
        machine.enable_peer(peer)
    result = machine.run_script("timeout 25 apt-get update")
    timer_count = sum("retry-timer" in request.path for request in mirror.requests + site.mirror.requests)
    return result.returncode != 0 or timer_count > 0, (
        f"{release}: exit code {result.returncode}, {find_error(result.output)}, timer requests at servers: {timer_count}")


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        archive = SignedArchive(site.cluster.directory / "other", site.archive.key)
        archive.write_suite([("other", "1", 1000)], suite="other")
        peer = site.start_peer()
        results = [update_lists(site, peer, archive, release) for release in RELEASES]
        return not any(is_broken for is_broken, _ in results), " | ".join(observation for _, observation in results)


run_check(check_promise)
