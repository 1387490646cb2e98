#!/usr/bin/env python3
"""The packaged peer of one archive cannot control that of another, or read its key.

The script starts the named peer as systemd would: as the last User= of its unit's drop-in files, who gets the state directory.
Trigger: the default archive's user runs `hold` at the named peer, and reads its peer.json.
With --long-name, the archive's name has 32 characters.
Expected: both fail, and `leave` deletes the drop-in file. In the control, the user nobody tries both.
"""
# variants: --long-name
from lib import IS_CONTROL

import re
import subprocess
import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.packaging import DebianRoot

NAME = "a" * 32 if "--long-name" in sys.argv else "company"
CONFIG_DIRECTORY, STATE_DIRECTORY = f"/etc/pkgswarm/archives/{NAME}", f"/var/lib/pkgswarm-archives/{NAME}"


def check_promise():
    with start_cluster(has_mirror=True) as cluster, DebianRoot(cluster.directory) as root:
        root.configure_swarm(cluster)
        generation = cluster.publish_suite([("hello", "1", 1000)])
        root_key = re.search(r"root-key\s*=\s*['\"](.*)['\"]", cluster.swarm_path.read_text())[1]
        root.run_shell(f"""rm /etc/pkgswarm/swarm.toml; dpkg --install {root.add_package()}
            pkgswarm join {cluster.origin.url} --name {NAME} --root-key {root_key}""").check_returncode()
        drop_in_directory = root.directory / f"etc/systemd/system/pkgswarm-peer@{NAME}.service.d"
        settings = "".join(path.read_text() for path in sorted(drop_in_directory.glob("*.conf")))
        user = ["pkgswarm-peer", *re.findall(r"^User=(.*)", settings, re.MULTILINE)][-1]
        root.run_shell(f"install -d -o {user} -g {user} {STATE_DIRECTORY}").check_returncode()
        process = subprocess.Popen(
            ["chroot", f"--userspec={user}:{user}", root.directory, "pkgswarm", "peer", "--config", f"{CONFIG_DIRECTORY}/peer.toml",
             "--state-directory", STATE_DIRECTORY, "--swarm", f"{CONFIG_DIRECTORY}/swarm.toml"], env={"PATH": "/usr/sbin:/usr/bin"})
        wait_until(lambda: not root.run_shell(f"pkgswarm status --name {NAME} --json | grep '\"generation\": *{generation}'").returncode,
                   "the named peer has the generation", 60)
        commands = f"pkgswarm hold --name {NAME}", f"cat {STATE_DIRECTORY}/peer.json"
        other_user = "nobody" if IS_CONTROL else "pkgswarm-peer"
        permitted = [command for command in commands if not root.run_shell(f"setpriv --reuid={other_user} {command}").returncode]
        for command in commands:
            root.run_shell(f"setpriv --reuid={user} {command}").check_returncode()
        process.terminate()
        process.wait()
        root.run_shell(f"pkgswarm leave --name {NAME}").check_returncode()
        assert not drop_in_directory.exists(), "leave has kept the drop-in file"
        return not permitted, f"commands that {other_user} may run: expected none, actual {permitted}"


run_check(check_promise)
