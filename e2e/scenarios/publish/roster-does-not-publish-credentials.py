#!/usr/bin/env python3
"""A swarm's URLs are public, so a URL with a password is refused, as by `serve` and `join`.

Trigger: `roster add-mirror` gets a URL with a password, as copied from an apt source. With --rotate-key, `rotate-key --origin` does.
Expected: the command fails, or no unauthenticated response of the origin has the password. The control's URL has no credentials.
"""
# variants: --rotate-key
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror

PASSWORD = "secret-password"


def check_promise():
    with start_cluster() as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        url = Mirror(cluster.archive_directory).url
        if not IS_CONTROL:
            url = url.replace("://", f"://operator:{PASSWORD}@")
        if "--rotate-key" in sys.argv:
            cluster.origin.stop_process()
            result = cluster.rotate_key("--origin", url)
            cluster.origin.start_process()
            cluster.publish_once()
        else:
            result = cluster.origin.try_command("roster", "add-mirror", url)
        is_public = PASSWORD.encode() in cluster.origin.fetch_file(".pkgswarm/state")
        return not is_public, f"the command exits {result.returncode} with the warnings {result.stderr!r}; .pkgswarm/state has the password: {is_public}"


run_check(check_promise)
