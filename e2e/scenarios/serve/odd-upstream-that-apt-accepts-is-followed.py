#!/usr/bin/env python3
"""`serve` follows what apt accepts, and a first publication omits unusable entries.

Trigger: the upstream answers 400 for by-hash paths, so that apt takes the index by its name. The variants have another defect:
one entry of another package with a Size that is too large, or larger than any disk,
or with the hash of an earlier build whose path a second suite lists with the present hash.
Expected: stock apt downloads the package `hello`, and `serve` publishes it within 15 s. The control has no defect.
"""
# variants: --size --shared-path --huge-size
from lib import IS_CONTROL

import re
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.site import RELEASES, Site
from lib.upstream import UpstreamSite

DEFECT = "" if IS_CONTROL else (sys.argv[1:] or ["--by-hash"])[0]


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "updates")
        site.archive.write_suite([("other", "1", 1000)] if DEFECT == "--shared-path" else [("fix", "1", 1000)], suite="updates")
        entry = site.archive.write_package("other", "1", 1000)
        if DEFECT == "--size":
            entry = re.sub(r"Size: \d+", "Size: 99999", entry)
        elif DEFECT == "--huge-size":
            entry = re.sub(r"Size: \d+", f"Size: {2 ** 50}", entry)
        elif DEFECT == "--shared-path":
            entry = re.sub(r"SHA256: \w+", f"SHA256: {'1' * 64}", entry)
        index = (site.archive.write_package("hello", "1", 1000) + entry).encode()
        site.upstream.intercept = lambda handler: (
            DEFECT == "--by-hash" and "stable/main/binary-amd64/by-hash/" in handler.archive_path and handler.send_content(400, b"error"))
        site.serve.start_process()
        site.wait_for_release("updates")
        site.archive.write_suite([], indexes={"main/binary-amd64/Packages": index})
        machine_site = Site.__new__(Site)  # The constructor would create a second archive.
        machine_site.cluster, machine_site.mirror, machine_site.archive, machine_site.mount_points = cluster, site.upstream, site.archive, []
        machine_site.create_machine(RELEASES[0]).require_success("apt-get update --error-on=any && apt-get --yes --download-only install hello")
        is_published = bool(try_wait_until(lambda: site.serve.fetch_response("pool/main/hello_1_amd64.deb")[0] == 200, 15))
        return is_published, f"stock apt downloads hello; published: expected True, actual {is_published}; errors: {site.get_status()['errors']}"


run_check(check_promise)
