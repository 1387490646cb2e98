#!/usr/bin/env python3
"""On hold, `apt update` shows the held generation, also with little free space.

Trigger: the file system of apt's lists has room for three times an index, so the method prefers the mirror's compressed one.
The mirror has a later version at the same path, and the origin is stopped.
Expected: `apt-get update` succeeds with the peer's index.
--control leaves the lists on the large file system.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.archive import generate_content
from lib.check import run_check
from lib.site import RELEASES, start_site

INDEX_PATH = "main/i18n/Translation-en"


def generate_index(package_count):
    return "".join(f"Package: package{index}\nDescription-md5: {generate_content(index, 16).hex()}\n"
                   f"Description-en: test\n{' A line of the description.' * 20}\n\n" for index in range(package_count)).encode()


def check_promise():
    with start_site() as site:
        def publish_version(version, package_count):
            site.publish_suite([("hello", version, 1000)], uses_by_hash=False, indexes={INDEX_PATH: generate_index(package_count)})

        publish_version("1", 10000)
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/apt.conf.d/50languages", 'Acquire::Languages "en";\n')
            machine.require_success("apt-get update --error-on=any && rm /var/lib/apt/lists/*_*")
            if not IS_CONTROL:
                site.mount_file_system(machine.root / "var/lib/apt/lists", "-t", "tmpfs", "-o",
                                       f"size={3 * len(generate_index(10000))},mode=755", "tmpfs")
        peer.run_command("hold")
        publish_version("2", 100)
        site.cluster.origin.kill_process()
        results = [(machine, machine.run_script("apt-get update --error-on=any")) for machine in machines]
        return not any(result.returncode or machine.get_candidate("hello") != "1" for machine, result in results), " | ".join(
            f"{machine.release}: exit code {result.returncode}, {find_error(result.output)}, candidate {machine.get_candidate('hello')}"
            for machine, result in results)


run_check(check_promise)
