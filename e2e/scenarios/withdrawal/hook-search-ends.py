#!/usr/bin/env python3
"""P6, journal/hook-in-a-chroot.md: an installation into a chroot without /proc succeeds where stock apt does.

apt's own root is a chroot that belongs to root, and DPkg::Chroot-Directory is a symbolic link.
Trigger: a directory above apt's root has mode 0700 and another owner, and apt cannot override that, as in a user namespace.
With --group-writable, apt's root has mode 0775 and the group root instead.
Expected, on apt 2.6 and apt 3: the installation succeeds within 20 s. The control omits the trigger.
"""
# variants: --group-writable
# expected-failure --group-writable: exit code: expected 0, actual 100
from lib import IS_CONTROL

import os
import sys

from lib.check import run_check
from lib.disk import detach_mount
from lib.site import RELEASES, start_site

OPTIONS = "--yes -o Dir=/target -o Dir::State::status=/target/var/lib/dpkg/status -o APT::Sandbox::User=root"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, errors = site.start_peer("--prefetch=off"), []
        for release in RELEASES:
            machine, target = site.create_machine(release).enable_peer(peer), site.create_machine(release)
            detach_mount(target.root / "proc")
            machine.require_success("rm /etc/apt/apt.conf.d/70debconf; mkdir -p /srv/image; ln -s /srv/image /target")
            site.mount_file_system(machine.root / "srv/image", "--rbind", target.root)
            machine.require_success(f"apt-get {OPTIONS} update --error-on=any && apt-get {OPTIONS} --download-only install hello")
            if not IS_CONTROL and "--group-writable" in sys.argv:
                machine.root.chmod(0o775)
            elif not IS_CONTROL:
                os.chown(machine.root.parent, 40000, 40000)
                machine.root.parent.chmod(0o700)
            result = machine.run_script("timeout --signal=KILL 20 setpriv --bounding-set=-dac_override,-dac_read_search "
                                        f"apt-get {OPTIONS} -o DPkg::Chroot-Directory=/target install hello")
            print(result.output)
            if result.returncode:
                errors.append(f"{release}: exit code: expected 0, actual {result.returncode} after {result.duration_s:.0f} s")
        return not errors, "; ".join(errors) or "hello is installed"


run_check(check_promise)
