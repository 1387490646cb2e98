#!/usr/bin/env python3
"""P6: `apt-get update` ends with pkgswarm if it does with stock apt.

Trigger: apt 2.6 has a Dl-Limit and one repository, whose mirror refuses connections. The file system of its lists has room for
1.3 times the total size of three indexes. The peer is healthy.
With --stopped-origin, the origin stops once the peer has the indexes, so it cannot supply their compressed form.
Expected: `apt-get update` ends within 45 s, with any exit code, on eight machines.
--control leaves out `pkgswarm apt enable`.
"""
# variants: --stopped-origin

from lib import IS_CONTROL

import sys
from concurrent.futures import ThreadPoolExecutor

from lib.archive import generate_content
from lib.check import run_check
from lib.site import start_site

SOURCE_URI = "http://127.0.0.9:8443/archive"
PACKAGE_COUNTS = {"en": 20000, "de": 9000, "fr": 9000}
INDEXES = {f"main/i18n/Translation-{language}": "".join(
    f"Package: package{index}\nDescription-md5: {generate_content(index, 16).hex()}\n"
    f"Description-{language}: test\n{' A line of the description.' * 20}\n\n" for index in range(package_count)).encode()
    for language, package_count in PACKAGE_COUNTS.items()}


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], indexes=INDEXES)
        peer, machines = site.start_peer(), [site.create_machine("bookworm") for _ in range(8)]
        if "--stopped-origin" in sys.argv:
            site.create_machine("trixie").enable_peer(peer).require_success(
                f"apt-get update --error-on=any -o Acquire::Languages={','.join(PACKAGE_COUNTS)}")
            site.cluster.origin.kill_process()
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {SOURCE_URI} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/50limit",
                               f'Acquire::http::Dl-Limit "100000"; Acquire::Languages "{",".join(PACKAGE_COUNTS)}";\n')
            site.mount_file_system(machine.root / "var/lib/apt/lists", "-t", "tmpfs", "-o",
                                   f"size={int(1.3 * sum(map(len, INDEXES.values())))},mode=755", "tmpfs")
            if not IS_CONTROL:
                machine.enable_peer(peer, SOURCE_URI)
        results = ThreadPoolExecutor(len(machines)).map(lambda machine: machine.run_script("timeout 45 apt-get update"), machines)
        exit_codes = [result.returncode for result in results]
        return 124 not in exit_codes, f"exit codes {exit_codes} (124: timeout)"


run_check(check_promise)
