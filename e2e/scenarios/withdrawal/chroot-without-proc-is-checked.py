#!/usr/bin/env python3
"""HW6, P6: in a chroot without /proc, apt refuses a cached package that is withdrawn, and installs the others.

Trigger: apt runs with DPkg::Chroot-Directory. That root has neither /proc nor perl. Two packages are in apt's cache, and one
is then withdrawn. --relative names the root by a relative symbolic link, and --sticky-root gives apt's root the mode 1777.
With --user-namespace, apt runs in a new one, which cannot mount /proc. With --enabled, `apt enable` has run in the chroot
before the withdrawal, and every node is stopped.
With --planted-root, another user has created a root with a hook in the chroot's parent, /tmp. With --without-programs, the
chroot lacks unshare too. The hook then cannot reach apt's root, as it cannot trust a sticky one, so it must refuse both packages.
With --perl, the chroot has perl instead of unshare.
Expected, on apt 2.6 and apt 3: only the permitted package is installed, and the planted hook does not run.
The control mounts /proc.
"""
# variants: --relative --sticky-root --user-namespace --enabled --perl --planted-root --without-programs
# expected-failure --without-programs: ^permitted package installed: expected True, actual False
# expected-failure --sticky-root: ^permitted package installed: expected True, actual False
from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.disk import detach_mount
from lib.site import RELEASES, start_site

TARGET = "/tmp/target"
OPTIONS = f"--yes -o Dir={TARGET} -o Dir::State::status={TARGET}/var/lib/dpkg/status -o APT::Sandbox::User=root"
# The user namespace precedes the first chroot, because the kernel refuses one afterward.
NAMESPACE_PREFIX = ["unshare", "--user", "--map-root-user"] if "--user-namespace" in sys.argv else []
PLANTING_SCRIPT = """setpriv --reuid=40000 sh -ec 'cd /tmp; mkdir -p usr/lib/apt etc/apt/pkgswarm-methods
    cp -R --parents /bin/sh /bin/dash /bin/test /lib/x86_64-linux-gnu/libc.so.6 .; cp -L --parents /lib64/* .
    printf "#!/bin/sh\\n: >/has-run\\n" >etc/apt/pkgswarm-methods/check-withdrawals; chmod +x etc/apt/pkgswarm-methods/*'"""


def install_packages(release):
    """Returns whether the withdrawn package is installed, and whether the permitted one is."""
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("permitted", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machine, target = site.create_machine(release).enable_peer(peer), site.create_machine(release)
        if "--enabled" in sys.argv:
            target.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
        removed_names = "unshare" if "--perl" in sys.argv else "unshare perl*" if "--without-programs" in sys.argv else "perl*"
        target.require_success(f"cd /usr/bin; rm {removed_names}")
        if not IS_CONTROL:
            detach_mount(target.root / "proc")
        machine.require_success(f"rm /etc/apt/apt.conf.d/70debconf; mkdir {TARGET}; ln -s tmp/target /link")
        site.mount_file_system(machine.root / TARGET[1:], "--rbind", target.root)
        if "--sticky-root" in sys.argv:
            machine.root.chmod(0o1777)
        if "--planted-root" in sys.argv:
            machine.require_success(PLANTING_SCRIPT)
        machine.require_success(f"apt-get {OPTIONS} update --error-on=any && apt-get {OPTIONS} -d install harmful permitted")
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        for node in site.cluster.nodes if "--enabled" in sys.argv else []:
            node.kill_process()
        command = f"apt-get {OPTIONS} -o DPkg::Chroot-Directory={TARGET}"
        if "--relative" in sys.argv:
            # apt removes only an absolute prefix from its paths, so they must be valid in both roots.
            machine.require_success(f"ln -s / {TARGET}{TARGET}")
            command = f"apt-get {OPTIONS} -o DPkg::Chroot-Directory=link"
        machine.command_prefix = NAMESPACE_PREFIX
        for name in "harmful", "permitted":
            output = machine.run_script(f"{command} install {name}").output
            print(output)
            assert target.get_installed_version(name) or any(
                line.startswith("pkgswarm") and ("has withdrawn" in line or "needs /proc" in line) for line in output.splitlines()), output
        assert not (machine.root / "tmp/has-run").exists(), "the planted hook has run"
        return [bool(target.get_installed_version(name)) for name in ("harmful", "permitted")]


def check_promise():
    results = [install_packages(release) for release in RELEASES]
    if any(is_withdrawn_installed for is_withdrawn_installed, _ in results):
        return False, f"withdrawn package installed: expected False, actual {results}"
    is_permitted_installed = all(is_installed for _, is_installed in results)
    return is_permitted_installed, f"permitted package installed: expected True, actual {is_permitted_installed}"


run_check(check_promise)
