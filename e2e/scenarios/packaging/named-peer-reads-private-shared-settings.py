#!/usr/bin/env python3
"""ARC1 and ARC5: `join --name` starts a peer that inherits the machine's settings.

The script starts the named peer as systemd would: as the last User= of its unit's drop-in files, with that user's groups.
Trigger: the site's name, which is a secret (security.md#sites), is in a drop-in file of mode 0640 and the group pkgswarm-peer.
Expected: the named peer gets its generation. In the control, that file has mode 0644.
"""
from lib import IS_CONTROL

import re
import subprocess

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.packaging import DebianRoot

CONFIG_DIRECTORY, STATE_DIRECTORY, SITE_PATH = "/etc/pkgswarm/archives/company", "/var/lib/pkgswarm-archives/company", "/etc/pkgswarm/peer.toml.d/site.toml"


def check_promise():
    with start_cluster(has_mirror=True) as cluster, DebianRoot(cluster.directory) as root:
        root.configure_swarm(cluster)
        generation = cluster.publish_suite([("hello", "1", 1000)])
        root_key = re.search(r"root-key\s*=\s*['\"](.*)['\"]", cluster.swarm_path.read_text())[1]
        root.run_shell(f"""rm /etc/pkgswarm/swarm.toml; dpkg --install {root.add_package()}
            echo 'site = "office-7f3a9c41d2"' >{SITE_PATH}; chgrp pkgswarm-peer {SITE_PATH}; chmod {644 if IS_CONTROL else 640} {SITE_PATH}
            pkgswarm join {cluster.origin.url} --name company --root-key {root_key}""").check_returncode()
        settings = "".join(path.read_text() for path in sorted(root.directory.glob("etc/systemd/system/pkgswarm-peer@company.service.d/*.conf")))
        user = ["pkgswarm-peer", *re.findall(r"^User=(.*)", settings, re.MULTILINE)][-1]
        root.run_shell(f"install -d -o {user} -g {user} {STATE_DIRECTORY}").check_returncode()
        process = subprocess.Popen(
            ["chroot", f"--userspec={user}", root.directory, "pkgswarm", "peer", "--config", f"{CONFIG_DIRECTORY}/peer.toml", "--shared-config",
             "/etc/pkgswarm/peer.toml", "--state-directory", STATE_DIRECTORY, "--swarm", f"{CONFIG_DIRECTORY}/swarm.toml"], env={"PATH": "/usr/sbin:/usr/bin"})
        command = f"pkgswarm status --name company --json | grep '\"generation\": *{generation}'"
        wait_until(lambda: process.poll() is not None or not root.run_shell(command).returncode, "the named peer has started or exited", 60)
        exit_code = process.poll()
        process.terminate()
        process.wait()
        return exit_code is None, f"the peer of {user}: expected no exit, actual exit code {exit_code}"


run_check(check_promise)
