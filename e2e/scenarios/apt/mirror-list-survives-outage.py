#!/usr/bin/env python3
"""P6: with a mirror list, `apt-get update` ends and shows the newest lists that a mirror or the swarm has.

Trigger: the sources have three suites at a remote list of two mirrors outside the roster. The first mirror refuses connections.
The archive has advanced without a publish. With --all, the second mirror refuses connections too. A third one is only for packages.
Expected: `apt-get update --error-on=any` succeeds with the second mirror's version, or with --all the swarm's.
In the control, no mirror fails.
"""
# variants: --all

from lib import IS_CONTROL

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

SUITES = ("stable", "updates", "backports")
FAILED_MIRROR_COUNT = 0 if IS_CONTROL else 2 if "--all" in sys.argv else 1


def check_promise():
    with start_site() as site:
        for suite in SUITES:
            site.publish_suite([(suite, "1", 1000)], suite=suite)
        peer = site.start_peer("--mirror-check-interval=1s")
        urls = [f"http://{host}:8443" if index < FAILED_MIRROR_COUNT else Mirror(site.archive.directory, host=host).url
                for index, host in enumerate(("127.0.0.3", "127.0.0.4"))]
        (site.mirror.directory / "all_mirrors.list").write_text(f"{urls[0]}\tpriority:1\n{urls[1]}\tpriority:2\nhttp://127.0.0.5\ttype:deb\n")
        source_uri = f"mirror+{site.mirror.url}/all_mirrors.list"
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", "".join(f"deb {source_uri} {suite} main\n" for suite in SUITES))
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "2";\n')
            machine.enable_peer(peer, f"{source_uri} --archive-url {urls[0]} --archive-url {urls[1]}")
        for suite in SUITES:
            site.archive.write_suite([(suite, "2", 1000)], suite=suite)
        time.sleep(2)  # The head must be older than --mirror-check-interval.
        results = list(ThreadPoolExecutor().map(lambda machine: machine.run_script("timeout 45 apt-get update --error-on=any"), machines))
        print(*(result.output for result in results))
        exit_codes = [result.returncode for result in results]
        candidates = {machine.get_candidate(suite) for machine in machines for suite in SUITES}
        return not any(exit_codes) and candidates == {"1" if FAILED_MIRROR_COUNT == 2 else "2"}, (
            f"exit codes {exit_codes} (124: timeout) after {[round(result.duration_s) for result in results]} s, candidates {candidates}")


run_check(check_promise)
