#!/usr/bin/env python3
"""P6: apt retries a transient failure as it would without pkgswarm.

Trigger: apt has a Dl-Limit, and its only source is a mirror list of another repository. The first mirror uses https, and has
InRelease but not the index. The second uses http, and answers the first request for the index with 503.
Expected: `apt-get update` succeeds, and no server receives a request for the method's retry timer.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror, TlsMirror
from lib.site import RELEASES, start_site


def update_lists(site, peer, tls_mirror, release):
    mirror = Mirror(tls_mirror.directory, lambda handler: len(mirror.requests) == 1 and handler.send_content(503, b"busy"), "127.0.0.4")
    machine = site.create_machine(release)
    if not IS_CONTROL:
        machine.enable_peer(peer)
    machine.use_tls_source(tls_mirror, tls_mirror.url)
    machine.write_file("etc/apt/mirrors", f"{tls_mirror.url}\tpriority:1\n{mirror.url}\tpriority:2\n")
    machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors other main\n")
    machine.write_file("etc/apt/apt.conf.d/50limit", 'Acquire::http::Dl-Limit "1000";\n')
    result = machine.run_script("timeout 25 apt-get update")
    timer_count = sum("retry-timer" in request.path for request in mirror.requests)
    return result.returncode != 0 or timer_count > 0, (
        f"{release}: exit code {result.returncode}, {find_error(result.output)}, timer requests at servers: {timer_count}")


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        archive = SignedArchive(site.cluster.directory / "other", site.archive.key)
        archive.write_suite([("other", "1", 1000)], suite="other")
        tls_mirror = TlsMirror(archive.directory, site.cluster.directory,
                               intercept=lambda handler: "binary-amd64" in handler.archive_path and handler.send_content(404, b""))
        peer = site.start_peer()
        results = [update_lists(site, peer, tls_mirror, release) for release in RELEASES]
        return not any(is_broken for is_broken, _ in results), " | ".join(observation for _, observation in results)


run_check(check_promise)
