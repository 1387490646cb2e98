#!/usr/bin/env python3
"""P6: apt works with the documented `RootDir` setting, as it does without pkgswarm.

Trigger: the machine's apt runs with `-o RootDir=/target`, another Debian root. apt prefixes every path with it, also
that of pkgswarm's launcher, which /target lacks.
Expected, on apt 2.6 and apt 3: `update` and `--download-only install` exit 0, and a withdrawn package fails. The control omits `pkgswarm apt enable`.
"""
from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site

COMMAND = "apt-get --yes -o RootDir=/target"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000), ("harmful", "1", 1000)])
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        peer, results = site.start_peer("--prefetch=off"), {}
        for release in RELEASES:
            machine, target = site.create_machine(release), site.create_machine(release)
            (machine.root / "target").mkdir()
            site.mount_file_system(machine.root / "target", "--rbind", target.root)
            if not IS_CONTROL:
                machine.enable_peer(peer)
            results[release] = machine.run_script(f"{COMMAND} update --error-on=any && {COMMAND} --download-only install hello"
                                                  + ("" if IS_CONTROL else f" && {COMMAND} -d install harmful 2>&1 | grep 'has withdrawn'"))
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{release}: exit code {result.returncode}, {find_error(result.output)}" for release, result in results.items())


run_check(check_promise)
