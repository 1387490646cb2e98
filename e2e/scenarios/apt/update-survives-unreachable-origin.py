#!/usr/bin/env python3
"""P6: an update that succeeds with stock apt also succeeds with pkgswarm.

Trigger: the peer and the origin are stopped. The mirror has three indexes only under their plain names, so apt first gets
404 for each by-hash path.
Expected: the update succeeds and repeats no by-hash request, as with stock apt and with 0.2.0.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], indexes={
            "main/binary-i386/Packages": site.archive.write_package("other", "1", 1000, "i386").encode(),
            "main/i18n/Translation-en": b"Package: hello\nDescription-en: test\n\n"})
        peer = site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in () if IS_CONTROL else machines.values():
            machine.enable_peer(peer)
        peer.kill_process()
        site.cluster.origin.kill_process()
        site.mirror.intercept = lambda handler: "/by-hash/" in handler.path and handler.send_content(404, b"")
        is_broken, observations = False, []
        for release, machine in machines.items():
            site.mirror.requests.clear()
            result = machine.run_script("dpkg --add-architecture i386 && apt-get update --error-on=any")
            print(result.output)
            paths = [request.path for request in site.mirror.requests if "/by-hash/" in request.path]
            is_broken |= result.returncode != 0 or len(paths) > len(set(paths))
            observations.append(f"{release}: exit code {result.returncode} after {result.duration_s:.1f} s "
                                f"and {len(paths)} by-hash requests")
        return not is_broken, "; ".join(observations)


run_check(check_promise)
