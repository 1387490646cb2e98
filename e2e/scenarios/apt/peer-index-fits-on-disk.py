#!/usr/bin/env python3
"""P6: an update that succeeds with stock apt also succeeds with pkgswarm.

Trigger: apt's lists and the peer's state directory share a file system with room for 1.8 times an index.
Stock apt needs 1.1 times. The mirror is current.
Expected: `apt-get update` succeeds, and so does its repetition.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

INDEX_CONTENT = "".join(
    f"Package: package{index}\nDescription-md5: {generate_content(index, 16).hex()}\n"
    f"Description-en: test\n{' A line of the description.' * 20}\n\n" for index in range(20000)).encode()


def update_lists(site, release):
    peer, machine, mount_point = site.start_peer(), site.create_machine(release), site.cluster.directory / release
    peer.kill_process()
    mount_point.mkdir()
    site.mount_file_system(mount_point, "-t", "tmpfs", "-o", f"size={int(1.8 * len(INDEX_CONTENT))},mode=755", "tmpfs")
    for name, directory in (("peer", peer.state_directory), ("lists", machine.root / "var/lib/apt/lists")):
        (mount_point / name).mkdir()
        site.mount_file_system(directory, "--bind", mount_point / name)
    peer.spawn_process()
    wait_until(lambda: (peer.get_status() or {}).get("generation"), "peer has a generation", 30)
    machine.write_file("etc/apt/apt.conf.d/50languages", 'Acquire::Languages "en";\n')
    if not IS_CONTROL:
        machine.enable_peer(peer)
    updates = [machine.run_script("apt-get update --error-on=any") for _ in range(2)]
    return release, [update.returncode for update in updates], "No space left" in updates[0].output


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], indexes={"main/i18n/Translation-en": INDEX_CONTENT})
        results = [update_lists(site, release) for release in RELEASES]
        return not any(any(exit_codes) for _, exit_codes, _ in results), " | ".join(
            f"{release}: exit codes {exit_codes}, ENOSPC: {is_full}" for release, exit_codes, is_full in results)


run_check(check_promise)
