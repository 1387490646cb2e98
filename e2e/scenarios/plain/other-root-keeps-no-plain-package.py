#!/usr/bin/env python3
"""DEL15: plain packages are deleted after dpkg, so apt's cache keeps no file that differs from the archive's.

Trigger: the machine's apt upgrades another root with `-o Dir=/target -o DPkg::Options::=--root=/target`. The method
accepts the cache below any Dir, but the hook after dpkg cleans only the machine's own.
With --concurrent, the machine's own upgrade has its plain packages and is about to start dpkg when an installation into
/target ends. The hook of that installation deletes them without apt's lock (P6).
Expected, on apt 2.6 and apt 3: no plain package remains in /target; with --concurrent, the machine's upgrade succeeds.
The control's archive has no Plain-Hashes.
"""
# variants: --concurrent --late

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.plain import CACHE_PATH, start_plain_site
from lib.site import RELEASES

COMMAND = "apt -y -o Dir=/target -o Dir::State::status=/target/var/lib/dpkg/status -o DPkg::Options::=--root=/target"
WAITING_HOOK = "-o 'DPkg::Pre-Install-Pkgs::=cat >/dev/null; touch /waiting; while [ ! -e /continue ]; do sleep 0.1; done'"


def upgrade_roots(site, release):
    machine, _ = site.create_swarm_machine(release, "--prefetch=off")
    target = site.create_installed_machine(release)
    (machine.root / "target").mkdir()
    site.mount_file_system(machine.root / "target", "--rbind", target.root)
    machine.require_success(f"{COMMAND} update")
    if "--concurrent" in sys.argv:
        upgrade = machine.start_script(f"apt -y {WAITING_HOOK} upgrade")
        wait_until((machine.root / "waiting").exists, "the upgrade has its packages", 60)
        machine.require_success(f"{COMMAND} remove beta && touch /continue")
        output = upgrade.communicate(timeout=100)[0]
        return upgrade.returncode == 0, f"{release}: exit code {upgrade.returncode}, missing archive: {'cannot access archive' in output}, {find_error(output)}"
    machine.require_success(f"{COMMAND} upgrade")
    assert target.get_installed_version("alpha") == "2"
    published_hashes = {package.sha256 for package in site.new_packages}
    names = [path.name for path in (target.root / CACHE_PATH).rglob("*.deb*") if compute_hash(path.read_bytes()) not in published_hashes]
    return not names, f"{release}: files left in the cache: expected none, actual {sorted(names)}"


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, lists_hashes=not IS_CONTROL)
        results = [upgrade_roots(site, release) for release in RELEASES]
        return all(holds for holds, _ in results), "; ".join(observation for _, observation in results)


run_check(check_promise)
