#!/usr/bin/env python3
"""HW6: in a chroot without /proc, apt refuses a cached package that is withdrawn, or fails.

Trigger: DPkg::Chroot-Directory lies below another Debian root, such as /mnt/system/srv/target on a mounted disk or image.
Expected, on apt 2.6 and apt 3: the package is not installed. The control has the chroot at /srv/target.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.disk import detach_mount
from lib.site import RELEASES, start_site

TARGET = "/srv/target" if IS_CONTROL else "/mnt/system/srv/target"
OPTIONS = f"--yes -o Dir={TARGET} -o Dir::State::status={TARGET}/var/lib/dpkg/status -o APT::Sandbox::User=root"


def install_package(release):
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machine, system, target = site.create_machine(release).enable_peer(peer), site.create_machine(release), site.create_machine(release)
        detach_mount(target.root / "proc")
        machine.require_success("rm /etc/apt/apt.conf.d/70debconf; mkdir /mnt/system")
        site.mount_file_system(machine.root / "mnt/system", "--bind", system.root)
        machine.require_success(f"mkdir {TARGET}")
        site.mount_file_system(machine.root / TARGET[1:], "--bind", target.root)
        machine.require_success(f"apt-get {OPTIONS} update --error-on=any && apt-get {OPTIONS} -d install harmful")
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        print(machine.run_script(f"apt-get {OPTIONS} -o DPkg::Chroot-Directory={TARGET} install harmful").output)
        return target.get_installed_version("harmful")


def check_promise():
    versions = [install_package(release) for release in RELEASES]
    return not any(versions), f"installed versions of the withdrawn package: expected none, actual {versions}"


run_check(check_promise)
