#!/usr/bin/env python3
"""P6, journal/hook-in-a-chroot.md: the check before dpkg never runs another user's program as root.

Trigger: root installs with DPkg::Chroot-Directory=/var/tmp/image, without /proc there. The user can neither write to the image nor
rename it, but the home directory has a directory of root with mode 0777, and a file of root. The user renames them to /var/tmp/usr and /var/tmp/etc.
With --race, the user has nothing of root's, and exchanges the links /var/tmp/usr and /var/tmp/etc with own directories during up to 100 installations.
That needs fs.protected_symlinks=0, or else a sticky directory that only a group can write to, which the script then uses.
Expected, on apt 2.6 and apt 3: the user's program does not run. The control mounts /proc in the image.
"""
# variants: --race
# slow
from lib import IS_CONTROL

import os
import signal
import sys
from pathlib import Path

from lib.check import run_check
from lib.disk import detach_mount
from lib.site import RELEASES, start_site

IS_RACE = "--race" in sys.argv
TARGET, AS_USER = "/var/tmp/image", "setpriv --reuid=40000 --regid=40000 --clear-groups"
OPTIONS = f"--yes -o Dir={TARGET} -o Dir::State::status={TARGET}/var/lib/dpkg/status -o APT::Sandbox::User=root"
PREPARATION = "mkdir usr etc; ln -s . usr.link; ln -s . etc.link" if IS_RACE else "mv /home/user/shared usr; mv /home/user/log etc"
USER_SCRIPT = f"""cd /var/tmp; {PREPARATION}
mkdir -p usr/lib/apt bin var; ln -s .. var/tmp
cp -L --parents /bin/sh /lib/x86_64-linux-gnu/libc.so.6 /lib64/* .
printf '#!/bin/sh\\n: >/has-run\\n' >bin/test; chmod +x bin/test
"""
EXCHANGE_SCRIPT = """import ctypes, os
os.chdir("/var/tmp")
exchange = ctypes.CDLL(None).renameat2
while True:
    for _ in range(2):
        exchange(-100, b"usr", -100, b"usr.link", 2)
        exchange(-100, b"etc", -100, b"etc.link", 2)
"""


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, user_ids = site.start_peer("--prefetch=off"), {}
        for release in RELEASES:
            machine, target = site.create_machine(release).enable_peer(peer), site.create_machine(release)
            if not IS_CONTROL:
                detach_mount(target.root / "proc")
            if IS_RACE:  # As /tmp of Debian 13. A rename on the overlay is slow.
                site.mount_file_system(machine.root / "var/tmp", "-t", "tmpfs", "tmpfs")
            machine.require_success(f"rm /etc/apt/apt.conf.d/70debconf; mkdir -p {TARGET} /home/user; chown 40000 /home/user")
            if not IS_RACE:
                machine.require_success("mkdir -m 777 /home/user/shared; touch /home/user/log")
            elif Path("/proc/sys/fs/protected_symlinks").read_text().strip() != "0":
                machine.require_success("chgrp 40000 /var/tmp; chmod 1775 /var/tmp")
            site.mount_file_system(machine.root / TARGET[1:], "--rbind", target.root)
            machine.write_file("user-script", USER_SCRIPT)
            machine.write_file("exchange.py", EXCHANGE_SCRIPT)
            machine.require_success(f"{AS_USER} sh -e /user-script && ! {AS_USER} mv {TARGET} {TARGET}2 && ! {AS_USER} touch {TARGET}/file")
            machine.require_success(f"apt-get {OPTIONS} update --error-on=any")
            process = machine.start_script(f"exec {AS_USER} python3 /exchange.py") if IS_RACE else None
            marker_path = machine.root / "var/tmp/has-run"
            for attempt in range(1, 101 if IS_RACE else 2):
                result = machine.run_script(f"apt-get {OPTIONS} -o DPkg::Chroot-Directory={TARGET} install --reinstall hello")
                if marker_path.exists():
                    user_ids[release] = f"{marker_path.stat().st_uid} in installation {attempt}"
                    break
            print(result.output)
            if process:
                os.kill(process.pid, signal.SIGKILL)
                print(process.communicate()[0])
        return not user_ids, f"user ID with which the user's file ran: expected no run, actual {user_ids}"


run_check(check_promise)
