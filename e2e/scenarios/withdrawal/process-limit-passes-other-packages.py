#!/usr/bin/env python3
"""Under a low process limit, the check for withdrawals does not fail other packages.

Trigger: the peer is dead, and an unprivileged user downloads six packages from a list of seven mirrors, with at most
40 processes. With --separate-sources, each package has a source on its own host. With --lowest-limit, the list has
one mirror and the limit is 12, which suffices for stock apt.
Expected: apt downloads all six, and with a list no mirror gets more than one request for the withdrawn hashes.
The control leaves out `pkgswarm apt enable`.
"""
# variants: --separate-sources --lowest-limit
# expected-failure --lowest-limit: actual {'bookworm': \(100, 0, .\), 'trixie': \(100, 0, .\)}
from lib import IS_CONTROL

import random
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

MIRROR_COUNT, PROCESS_LIMIT = (1, 12) if "--lowest-limit" in sys.argv else (7, 40)
HAS_SEPARATE_SOURCES = "--separate-sources" in sys.argv
NAMES = [f"good{number}" for number in range(6)]


def configure_sources(machine, mirrors):
    machine.write_file("etc/apt/mirrors", "".join(f"{mirror.url}\n" for mirror in mirrors))
    urls = [mirror.url for mirror in mirrors] if HAS_SEPARATE_SOURCES else ["mirror+file:/etc/apt/mirrors"]
    machine.write_file("etc/apt/sources.list", "".join(f"deb {url} stable main\n" for url in urls))
    machine.write_file("etc/apt/apt.conf.d/zz-lists", 'Acquire::GzipIndexes "false";\n')


def keep_one_package_per_list(machine):
    for index, path in enumerate(sorted((machine.root / "var/lib/apt/lists").glob("*_Packages"))):
        path.write_text("".join(f"{record}\n" for record in path.read_text().split("\n\n") if f"Package: good{index}\n" in record))


def check_promise():
    with start_site(tracker_count=1) as site:
        mirrors = [Mirror(site.mirror.directory, host=f"127.0.1.{number}") for number in range(1, MIRROR_COUNT + 1)]
        site.publish_suite([(name, "1", 1000) for name in NAMES])
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            configure_sources(machine, mirrors)
            if not IS_CONTROL:
                machine.enable_peer(peer, mirrors[0].url)
            machine.require_success("apt-get update --error-on=any")
            if HAS_SEPARATE_SOURCES:
                keep_one_package_per_list(machine)
        peer.kill_process()
        actual = {}
        for machine in machines:
            mirrors[0].requests.clear()
            # The limit counts every process of the user on the host.
            result = machine.run_script(f"cd /tmp; ulimit -p {PROCESS_LIMIT}; "
                                        f"setpriv --reuid={random.randrange(40000, 60000)} apt-get download {' '.join(NAMES)}")
            print(result.output)
            check_count = sum(request.path == ".pkgswarm/withdrawn" for request in mirrors[0].requests)
            actual[machine.release] = (result.returncode, len(list((machine.root / "tmp").glob("good*.deb"))), check_count)
        holds = all((exit_code, file_count) == (0, len(NAMES)) and (HAS_SEPARATE_SOURCES or check_count <= 1)
                    for exit_code, file_count, check_count in actual.values())
        return holds, f"exit code, files and checks: expected (0, 6, at most 1 for a list), actual {actual}"


run_check(check_promise)
