#!/usr/bin/env python3
"""P6: the check before dpkg never runs another user's program as root.

Trigger: root mounts an image at /home/user/image, and installs with DPkg::Chroot-Directory and no /proc there. The user can neither
write to the image nor rename its mount point, but has usr/lib/apt and a file with the hook's name in the home directory.
With --link, the user also has the link ~/home to "..". With --root-link, root names the image by its own absolute link /target.
Expected, on apt 2.6 and apt 3: that file does not run. The control mounts /proc in the image.
"""
# variants: --link --root-link
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.disk import detach_mount
from lib.site import RELEASES, start_site

TARGET, AS_USER = "/home/user/image", "setpriv --reuid=40000 --regid=40000 --clear-groups"
OPTIONS = f"--yes -o Dir={TARGET} -o Dir::State::status={TARGET}/var/lib/dpkg/status -o APT::Sandbox::User=root"
USER_SCRIPT = """cd /home/user; mkdir -p usr/lib/apt etc/apt/pkgswarm-methods
cp -R --parents /bin/sh /bin/dash /bin/test /lib/x86_64-linux-gnu/libc.so.6 .; cp -L --parents /lib64/* .
printf '#!/bin/sh\\n: >/has-run\\n' >etc/apt/pkgswarm-methods/check-withdrawals; chmod +x etc/apt/pkgswarm-methods/*
"""


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, user_ids = site.start_peer("--prefetch=off"), {}
        for release in RELEASES:
            machine, target = site.create_machine(release).enable_peer(peer), site.create_machine(release)
            if not IS_CONTROL:
                detach_mount(target.root / "proc")
            machine.require_success(f"rm /etc/apt/apt.conf.d/70debconf; mkdir -p {TARGET}; chown 40000 /home/user")
            site.mount_file_system(machine.root / TARGET[1:], "--rbind", target.root)
            machine.write_file("user-script", USER_SCRIPT + ("ln -s .. home\n" if "--link" in sys.argv else ""))
            machine.require_success(f"ln -s {TARGET} /target")
            chroot_path = "/target" if "--root-link" in sys.argv else TARGET
            machine.require_success(f"{AS_USER} sh -e /user-script && ! {AS_USER} mv {TARGET} {TARGET}2 && ! {AS_USER} touch {TARGET}/file")
            machine.require_success(f"apt-get {OPTIONS} update --error-on=any")
            print(machine.run_script(f"apt-get {OPTIONS} -o DPkg::Chroot-Directory={chroot_path} install hello").output)
            if (marker_path := machine.root / "home/user/has-run").exists():
                user_ids[release] = marker_path.stat().st_uid
        return not user_ids, f"user ID with which the user's file ran: expected no run, actual {user_ids}"


run_check(check_promise)
