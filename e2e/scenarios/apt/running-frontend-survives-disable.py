#!/usr/bin/env python3
"""P6: "apt disable" leaves a working apt, also for a frontend that has already read its configuration.

Trigger: a process with libapt, such as packagekitd, aptitude or an apt at its prompt, starts before `pkgswarm apt disable`,
and downloads after it. Expected, on apt 2.6 and apt 3: it installs the package, and a later `apt enable` leaves apt's own
methods unchanged. The control omits the disable.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site

FRONTEND = f"""import apt, subprocess
cache = apt.Cache()
subprocess.run({['true'] if IS_CONTROL else ['pkgswarm', 'apt', 'disable']}, check=True)
cache["hello"].mark_install()
cache.commit()
"""


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 10)])
        peer, errors = site.start_peer(), []
        for release in RELEASES:
            machine = site.create_machine(release).enable_peer(peer)
            machine.write_file("root/frontend.py", FRONTEND)
            result = machine.run_script("apt-get update && python3 /root/frontend.py")
            print(result.output)
            if machine.get_installed_version("hello") != "1":
                errors.append(f"{release}: hello is not installed: {result.output.strip().splitlines()[-1][:120]}")
            method_path = machine.root / "usr/lib/apt/methods/http"
            content = method_path.read_bytes()
            machine.enable_peer(peer)
            if method_path.read_bytes() != content or (machine.root / "etc/apt/pkgswarm-methods/http").is_symlink():
                errors.append(f"{release}: apt enable has not replaced the link to {method_path}")
        return not errors, "; ".join(errors) or "hello is installed"


run_check(check_promise)
