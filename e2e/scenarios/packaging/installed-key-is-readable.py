#!/usr/bin/env python3
"""A tracker that lost its disk starts with its key.

Trigger: the state directory already belongs to the unit's user, as after a boot with a new disk, so systemd changes
no owner in it. The operator then repeats the install commands of step 3 of setup.md as root.
Expected: the tracker runs as the unit's user. In the control, the commands create the directory.
"""
from lib import IS_CONTROL
import pathlib
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.packaging import DebianRoot
from lib.process import run_command

USER = "pkgswarm-tracker"
STATE_DIRECTORY = f"/var/lib/{USER}"
START_TIMEOUT_S = 20
# The first command is the rule of StateDirectory= in systemd.exec(5).
START_SCRIPT = f"""[ "$(stat -c %U:%G {STATE_DIRECTORY})" = {USER}:{USER} ] || chown -R {USER}: {STATE_DIRECTORY}
setpriv --reuid {USER} --regid {USER} --clear-groups pkgswarm tracker --config /etc/pkgswarm/tracker.toml \
    --state-directory {STATE_DIRECTORY} --swarm /etc/pkgswarm/swarm.toml >/tracker.log 2>&1 &"""


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, tracker_count=1)
        section = pathlib.Path("docs/guides/setup.md").read_text().split("## 3. ")[1].split("\n## ")[0]
        install_script = "\n".join(line for line in section.splitlines() if line.startswith("install "))
        with DebianRoot(cluster.directory) as root:
            root.run_shell(f"dpkg --install {root.add_package()}").check_returncode()
            run_command("cp", cluster.swarm_path, root.directory / "swarm.toml")
            run_command("cp", "-r", cluster.directory / "keys", root.directory / "trackers")
            if not IS_CONTROL:
                root.run_shell(f"install -d -m 700 -o {USER} -g {USER} {STATE_DIRECTORY}").check_returncode()
            root.run_shell(f"{install_script}\n{START_SCRIPT}").check_returncode()
            is_running = try_wait_until(
                lambda: root.run_shell(f"pkgswarm status --state-directory {STATE_DIRECTORY}").returncode == 0, START_TIMEOUT_S)
            return is_running, f"the tracker runs: {is_running}; log: {(root.directory / 'tracker.log').read_text()[-120:]!r}"


run_check(check_promise)
