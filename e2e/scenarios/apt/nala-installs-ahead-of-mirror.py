#!/usr/bin/env python3
"""P6: an installation that succeeds without pkgswarm also succeeds with it.

Kind of fault: the peer gives apt lists that are ahead of the mirror, and assumes that every later download uses apt's
method. nala updates through apt, but downloads from the source's URL itself.
Trigger: a generation replaces tool 1 with tool 2, and the mirror has not synchronized. The user runs `nala update` and
`nala install tool`.
Expected: nala installs a version of tool, as it does without pkgswarm. In the control, the mirror has synchronized.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("tool", "1", 200_000)])
        peer = site.start_peer()
        peer.wait_for_generation(site.publish_suite([("tool", "2", 200_000)], synchronizes_mirror=IS_CONTROL))
        stock_machine, swarm_machine = site.create_machine("nala"), site.create_machine("nala").enable_peer(peer)
        for machine in (stock_machine, swarm_machine):
            site.mount_file_system(machine.root / "dev/pts", "-t", "devpts", "-o", "newinstance,ptmxmode=666", "devpts")
            machine.require_success("nala update")
        stock_machine.require_success("nala install --assume-yes --raw-dpkg tool")
        result = swarm_machine.run_script("nala install --assume-yes --raw-dpkg tool")
        return result.returncode == 0, (
            f"without pkgswarm nala installs version {stock_machine.get_installed_version('tool')}; with it nala exits {result.returncode}"
            f"{' after a 404' * ('404 Not Found' in result.output)} and installs version {swarm_machine.get_installed_version('tool')}")


run_check(check_promise)
