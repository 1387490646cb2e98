#!/usr/bin/env python3
"""apt's Dl-Limit applies as without pkgswarm, where it limits the sum over all http repositories.

Trigger: with a Dl-Limit of 200 KiB/s, apt downloads one package of the archive and one of another repository.
Expected: the total rate is at most 280 KiB/s in every trial. Stock apt reaches about 230 KiB/s.
In the control, both packages belong to the archive.
"""

from lib import IS_CONTROL

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

PACKAGE_SIZE = 1_000_000
MAX_RATE_KIB_PER_S = 280
# A starved host lowers the rate of a trial, but cannot raise it.
MAX_TRIAL_COUNT = 4


def check_promise():
    with start_site() as site:
        packages = [(name, "1", PACKAGE_SIZE) for name in ("first", "second")]
        site.publish_suite(packages if IS_CONTROL else packages[:1])
        other_archive = SignedArchive(site.cluster.directory / "other", site.archive.key)
        other_archive.write_suite([("unused", "1", 1000)] if IS_CONTROL else packages[1:])
        other_mirror = Mirror(other_archive.directory, host="127.0.0.4")

        def measure_rate(machine):
            machine.write_file("etc/apt/sources.list.d/other.list", f"deb {other_mirror.url} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20limit", 'Acquire::http::Dl-Limit "200";\n')
            machine.require_success("apt-get update --error-on=any")
            result = machine.run_script("apt-get --yes --download-only install first second")
            assert result.returncode == 0, result.output
            return len(packages) * PACKAGE_SIZE / 1024 / result.duration_s

        for _ in range(MAX_TRIAL_COUNT):
            peer = site.start_peer("--prefetch=off")
            rate = measure_rate(site.create_machine("trixie").enable_peer(peer))
            peer.kill_process()
            if rate > MAX_RATE_KIB_PER_S:
                break
        return rate <= MAX_RATE_KIB_PER_S, (
            f"with Dl-Limit 200, KiB/s: expected at most {MAX_RATE_KIB_PER_S}, actual {rate:.0f}")


run_check(check_promise)
