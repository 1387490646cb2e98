#!/usr/bin/env python3
"""P6: the path of each URI that `apt-get --print-uris` reports exists at apt's mirror, or else at the origin.

No method sees the download of a printed URI, so only an update without pkgswarm guarantees that the mirror has it.
Trigger: the peer has a publish that apt's mirror lacks. Another HTTP client downloads the printed path after `apt-get update`.
Expected: the origin sends the file with the printed size and hash. After `pkgswarm apt disable` and an update, the mirror sends
the file that apt then prints. The control's mirror has the newest publish.
"""

from lib import IS_CONTROL

import hashlib
import re

from lib.check import run_check
from lib.httpclient import fetch_url
from lib.site import RELEASES, start_site


def has_printed_file(site, machine, server_url):
    output = machine.require_success("apt-get update --error-on=any && apt-get --print-uris download hello")
    uri, size, sha256 = re.search(r"^'(\S+)' \S+ (\d+) SHA256:(\w+)", output, re.MULTILINE).groups()
    status_code, content = fetch_url(uri.replace(site.mirror.url, server_url))
    return (status_code, len(content), hashlib.sha256(content).hexdigest()) == (200, int(size), sha256)


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=IS_CONTROL))
        results = {}
        for release, machine in machines.items():
            results[f"{release} at the origin"] = has_printed_file(site, machine, site.cluster.origin.url)
            assert machine.get_candidate("hello") == "2"
            machine.require_success("pkgswarm apt disable")
            results[f"{release} at the mirror"] = has_printed_file(site, machine, site.mirror.url)
        return all(results.values()), f"the printed file exists: {results}"


run_check(check_promise)
