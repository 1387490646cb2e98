#!/usr/bin/env python3
"""Nothing deletes what it does not own, P3: `leave --apt-root IMAGE` changes only that image.

Trigger: an image has joined the archive "company" in a chroot. The machine has a stopped peer of the same archive, at the default path.
The machine's root runs `leave --apt-root IMAGE --name company`.
Expected: the machine's stored package stays. The control runs `leave` in the chroot.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
from lib import IS_CONTROL

import re
import subprocess
from pathlib import Path

from lib.check import run_check
from lib.cluster import start_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command

PATH = "pool/hello_1_all.deb"


def check_promise():
    with start_cluster(has_mirror=True) as cluster, DebianRoot(cluster.directory) as image:
        image.configure_swarm(cluster)
        generation = cluster.publish_suite([("hello", "1", 50_000)])
        root_key = re.search(r"root-key\s*=\s*['\"](.*)['\"]", cluster.swarm_path.read_text())[1]
        image.run_shell(f"""rm /etc/pkgswarm/swarm.toml; dpkg --install {image.add_package()}
            pkgswarm join {cluster.origin.url} --name company --root-key {root_key}""").check_returncode()
        run_command("mount", "-t", "tmpfs", "none", "/var/lib")  # Only the script's mount namespace sees it.
        peer = cluster.create_peer()
        peer.state_directory = Path("/var/lib/pkgswarm-archives/company")
        peer.state_directory.mkdir(parents=True)
        peer.start_process().wait_for_generation(generation)
        blob_path = peer.format_blob_path(peer.fetch_file(PATH))
        peer.stop_process()
        assert blob_path.exists(), f"{blob_path} is missing"
        result = image.run_shell("pkgswarm leave --name company") if IS_CONTROL else subprocess.run(
            [cluster.binary_path, "leave", "--apt-root", image.directory, "--name", "company"], text=True, capture_output=True)
        return blob_path.exists(), f"the machine's package is stored: {blob_path.exists()}; leave {format_output(result, 400)}"


run_check(check_promise)
