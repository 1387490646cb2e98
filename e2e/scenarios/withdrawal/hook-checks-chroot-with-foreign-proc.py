#!/usr/bin/env python3
"""holds-and-withdrawals.md: "A hook checks each package again before dpkg runs, including those from apt's cache".

Trigger: a host with pkgswarm enters a root with pkgswarm as arch-chroot does: it mounts /proc there, and then runs
`unshare --fork --pid chroot`. That root's cache has a package, which has since been withdrawn. The peer is healthy.
Expected, on apt 2.6 and apt 3: apt does not install it. The control omits `unshare --fork --pid`.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

ENTRY_SCRIPT = f"""
{'' if IS_CONTROL else 'unshare --fork --pid'} chroot /mnt apt-get --yes install faulty
exit $?
"""


def check_promise():
    with start_site() as site:
        site.publish_suite([("faulty", "1", 10)])
        peer = site.start_peer()
        pairs = [[site.create_machine(release).enable_peer(peer) for _ in range(2)] for release in RELEASES]
        for host, guest in pairs:
            guest.require_success("apt-get update && apt-get --yes --download-only install faulty")
            site.mount_file_system(host.root / "mnt", "--rbind", guest.root)
            host.write_file("root/enter", ENTRY_SCRIPT)
        site.cluster.origin.run_command("withdraw", "pool/main/faulty_1_amd64.deb")
        wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        releases = []
        for host, guest in pairs:
            # The outer PID namespace gives the host a process 1 in its own root, as on a real machine.
            output = host.run_script("unshare --fork --pid --mount-proc=/mnt/proc sh /root/enter").output
            print(output)
            if guest.get_installed_version("faulty"):
                releases.append(guest.release)
            else:
                assert "withdrawn" in output
        return not releases, f"roots that installed the withdrawn package: expected none, actual {releases}"


run_check(check_promise)
