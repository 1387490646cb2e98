#!/usr/bin/env python3
"""P6: an upgrade that stock apt completes also completes with pkgswarm.

Trigger: the machine's network link is down for 20 s during the download, as when Wi-Fi reconnects.
Expected: apt installs the package, as does stock apt beside it. The control's link stays up.
With --trixie: the same for apt 3.
"""

# variants: --trixie

from lib import IS_CONTROL

import concurrent.futures
import sys
import time

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.site import start_remote_site

OUTAGE_DURATION_S = 20
RELEASE = "trixie" if "--trixie" in sys.argv else "bookworm"


def has_partial_package(machine):
    return any(path.stat().st_size for path in (machine.root / "var/cache/apt/archives/partial").iterdir())


def check_promise():
    with start_remote_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(RELEASE), site.create_machine(RELEASE).enable_peer(peer)]
        for machine in machines:
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 10_000_000)]))
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        site.limit_downlink("24mbit")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            upgrades = [executor.submit(machine.run_script, "apt-get --yes upgrade", 200) for machine in machines]
            wait_until(lambda: upgrades[0].done() or has_partial_package(machines[0]), "stock apt's download started", 60)
            wait_until(lambda: upgrades[1].done() or has_partial_package(machines[1]) or peer.count_downloaded_bytes() > 500_000,
                       "the download with pkgswarm started", 60)
            if not IS_CONTROL:
                site.set_link_state("down")
                time.sleep(OUTAGE_DURATION_S)
                site.set_link_state("up")
            stock, enabled = (upgrade.result() for upgrade in upgrades)
        print(stock.output, enabled.output, sep="\n")
        if stock.returncode:
            raise RuntimeError(f"stock apt exited {stock.returncode}")
        return enabled.returncode == 0, (f"stock apt exited {stock.returncode} after {stock.duration_s:.0f} s; with pkgswarm apt exited "
                                         f"{enabled.returncode} after {enabled.duration_s:.0f} s: {find_error(enabled.output)}")


run_check(check_promise)
