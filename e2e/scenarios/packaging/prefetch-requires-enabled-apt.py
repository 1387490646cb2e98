#!/usr/bin/env python3
"""A peer does not prefetch for an apt that does not use it.

Trigger: the package is installed with its defaults, as on a tracker of the setup guide, and its peer starts. An installed
package has an update.
Expected: the update is not downloaded twice, by the peer and then by apt from its mirror. The control enables apt.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.packaging import DebianRoot

PATH = "pool/debconf_99_all.deb"


def check_promise():
    with create_cluster() as cluster, DebianRoot(cluster.directory) as root:
        cluster.start_servers(tracker_count=1)
        cluster.publish_suite([("debconf", "99", 2_000_000)])
        root.configure_swarm(cluster)
        if IS_CONTROL:
            root.run_shell("echo 'pkgswarm pkgswarm/enable-apt boolean true' | debconf-set-selections").check_returncode()
        root.run_shell(f"dpkg --install {root.add_package()}").check_returncode()
        peer = root.start_peer()
        is_prefetched = try_wait_until(lambda: any(
            entry["path"] == PATH and entry["complete"] for entry in json.loads(root.run_shell("pkgswarm list --json").stdout)), 10)
        assert is_prefetched or not IS_CONTROL, "the peer of an enabled apt prefetched nothing"
        root.run_shell("apt-get update; apt-get --download-only --yes install debconf").check_returncode()
        peer.kill()
        uses_mirror = any("APT" in request.user_agent and request.path == PATH for request in cluster.mirror.requests)
        return not (is_prefetched and uses_mirror), (
            f"the peer prefetched the update: {is_prefetched}; apt requested it from the mirror: {uses_mirror}")


run_check(check_promise)
