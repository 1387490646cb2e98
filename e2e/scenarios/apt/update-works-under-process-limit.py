#!/usr/bin/env python3
"""P6: an update that succeeds with stock apt also succeeds with pkgswarm.

Trigger: apt has sources on ten hosts, and runs with a limit of 48 processes and threads. Stock apt needs fewer than 24.
Expected: `apt-get update` succeeds.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

import random

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, results = site.start_peer(), {}
        mirrors = [site.mirror, *(Mirror(site.mirror.directory, host=f"127.0.0.{index}") for index in range(10, 19))]
        for release in ["bookworm"]:  # The sqv of stock apt 3 dies under such a limit in most runs.
            machine = site.create_machine(release)
            # The limit counts every process of the user on the host.
            machine.require_success(f"sed -i 's/^_apt:x:[0-9]*/_apt:x:{random.randrange(40000, 60000)}/' /etc/passwd")
            machine.write_file("etc/apt/sources.list", "".join(f"deb {mirror.url} stable main\n" for mirror in mirrors))
            if not IS_CONTROL:
                machine.enable_peer(peer)
            results[release] = machine.run_script(f"ulimit -p {24 if IS_CONTROL else 48}; apt-get update --error-on=any")
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
