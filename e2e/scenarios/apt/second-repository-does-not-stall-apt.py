#!/usr/bin/env python3
"""P6: `apt-get update` ends with pkgswarm if it does with stock apt.

Trigger: apt's mirror refuses connections. The sources name the swarm's archive there, and another repository on the same host.
The peer is healthy. With --https, the sources use https and the origin uses http. Stock apt 2.6 exits 0 after 7 s, with warnings.
With --detached, the suite has no InRelease. With --slow-gpgv, each start of the gpgv method takes 0.7 s more.
With --download-limit, apt has a Dl-Limit.
Expected: apt 2.6 exits 0 within 45 s on three machines. In the control, the other repository is on another host, which is down too.
"""
# variants: --https --detached --slow-gpgv --download-limit

from lib import IS_CONTROL

import sys
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.site import start_site

SCHEME = "https" if "--https" in sys.argv else "http"
SOURCE_URI = f"{SCHEME}://127.0.0.9:8443/archive"
OTHER_URI = f"{SCHEME}://127.0.0.{10 if IS_CONTROL else 9}:8443/security"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], is_detached="--detached" in sys.argv)
        peer = site.start_peer()
        machines = [site.create_machine("bookworm") for _ in range(4)]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {SOURCE_URI} stable main\ndeb {OTHER_URI} stable main\n")
            if "--download-limit" in sys.argv:
                machine.write_file("etc/apt/apt.conf.d/50limit", 'Acquire::http::Dl-Limit "1000";\n')
            if "--slow-gpgv" in sys.argv:
                machine.write_file("etc/apt/slow-gpgv", "#!/bin/sh\nsleep 0.7\nexec /usr/lib/apt/methods/gpgv\n")
                (machine.root / "etc/apt/slow-gpgv").chmod(0o755)
                machine.write_file("etc/apt/apt.conf.d/20gpgv", 'Dir::Bin::Methods::gpgv "/etc/apt/slow-gpgv";\n')
        for machine in machines[1:]:
            machine.enable_peer(peer, SOURCE_URI)
        stock_result, *results = ThreadPoolExecutor(len(machines)).map(lambda machine: machine.run_script("timeout 45 apt-get update"), machines)
        assert stock_result.returncode == 0, stock_result.output[-600:]
        print(results[0].output[-1500:])
        exit_codes = [result.returncode for result in results]
        candidates = [machine.get_candidate("hello") for machine in machines[1:]]
        return not any(exit_codes) and set(candidates) == {"1"}, (
            f"stock apt: exit code 0 after {stock_result.duration_s:.0f} s; pkgswarm: exit codes {exit_codes} (124: timeout) "
            f"after {[round(result.duration_s) for result in results]} s, candidates {candidates}")


run_check(check_promise)
