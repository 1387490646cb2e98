#!/usr/bin/env python3
"""R8, G1: under a ulimit that is too low for pkgswarm, apt fails a withdrawn file and nothing else.

Trigger: apt runs under a low limit of processes, address space or data. The mirror still has the withdrawn file.
With --sha512 the archive's lists have only SHA-512 hashes.
Expected: the update succeeds, and `apt-get download` prints the reason and delivers only the other package.
apt ends if its method is killed. --control sets no limit.
"""
# variants: --sha512

from lib import IS_CONTROL

import random
import sys
import threading

from lib.client import RELEASES, run_check, start_site
from lib.cluster import wait_until

LIMIT_COMMANDS = ["true"] if IS_CONTROL else ["ulimit -p 200", "ulimit -v 524288", "ulimit -d 131072"]
REASON = 'erases "/opt" & <more>'


def kill_method_during_download(site, machine):
    """Returns apt's exit code, or None if it does not end."""
    request_event, response_event = threading.Event(), threading.Event()

    def block_request(handler):
        if handler.path.endswith("/blocked"):
            request_event.set()
            response_event.wait(60)
        return handler.send_content(503, b"Unavailable")

    site.mirror.intercept = block_request
    process = machine.start_script(f"{LIMIT_COMMANDS[0]}; exec /usr/lib/apt/apt-helper download-file {site.mirror.url}/blocked /tmp/blocked")
    wait_until(request_event.is_set, "the mirror has the request", 30)
    machine.require_success(f"kill -KILL $(cat /proc/{process.pid}/task/{process.pid}/children)")
    waiter = threading.Thread(target=process.wait, daemon=True)
    waiter.start()
    waiter.join(20)
    response_event.set()
    return process.returncode


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)], algorithm="SHA512" if "--sha512" in sys.argv else "SHA256")
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        site.cluster.origin.run_command("withdraw", "--reason", REASON, "pool/main/harmful_1_amd64.deb")
        wait_until(lambda: "withdrawals" in (peer.state_directory / "apt-overrides.json").read_text(), "the peer has the withdrawal", 30)
        for machine in machines:
            # The process limit counts every process of the user on the host.
            machine.require_success(f"sed -i 's/^_apt:x:[0-9]*/_apt:x:{random.randrange(40000, 60000)}/' /etc/passwd")
            for limit_command in LIMIT_COMMANDS:
                result = machine.run_script(f"{limit_command}; cd /tmp; rm -f *.deb; apt-get update --error-on=any && apt-get download harmful hello")
                file_names = sorted(path.name for path in machine.root.glob("tmp/*.deb"))
                if file_names != ["hello_1_amd64.deb"] or REASON not in result.output:
                    return True, f"{machine.release}, {limit_command}: downloaded {file_names}, reason printed: {REASON in result.output}"
        exit_codes = [kill_method_during_download(site, machine) for machine in machines]
        return exit_codes != [100, 100], f"only the withdrawn file fails; exit codes after the method's death: {exit_codes}"


run_check(check_promise)
