#!/usr/bin/env python3
"""P7: apt uses its mirrors without delay if the peer has no room for a package.

Trigger: the source is a remote list of two mirrors, and only the second one has the package. The origin is paused.
With --compressed, the list is a local gzip file, and with --local a plain one.
With --container, the list is a plain local file, and apt cannot read the peer's state directory.
`Acquire::http::Timeout` is 1 h, so a request to the origin outlasts the script under any load.
Expected: apt requests the package from the second mirror within 20 s of the first mirror's 404. The control's origin is not paused.
"""
# variants: --compressed --container --local

from lib import IS_CONTROL

import gzip
import signal
import sys
import threading
import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

FAILOVER_TIMEOUT_S = 20


def start_mirror(site, host, has_package):
    """Returns the mirror's URL, and an event that a request for a package sets."""
    request_event = threading.Event()

    def intercept_request(handler):
        if "/pool/" in handler.path:
            request_event.set()
            return not has_package and handler.send_content(404, b"")

    return Mirror(site.mirror.directory, intercept_request, host).url, request_event


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        first_events, second_events = {}, {}
        for index, (name, machine) in enumerate(machines.items()):
            first_url, first_events[name] = start_mirror(site, "127.0.0.4", has_package=False)
            second_url, second_events[name] = start_mirror(site, "127.0.0.5", has_package=True)
            mirror_list = f"{first_url}\tpriority:1\n{second_url}\tpriority:2\n".encode()
            (site.mirror.directory / f"mirrors{index}.list").write_bytes(mirror_list)
            (machine.root / "etc/apt/mirrors.list.gz").write_bytes(gzip.compress(mirror_list))
            list_uri = "file:/etc/apt/mirrors.list.gz" if "--compressed" in sys.argv else f"{site.mirror.url}/mirrors{index}.list"
            if "--local" in sys.argv or "--container" in sys.argv:
                list_uri = "file:/etc/apt/mirrors.list"
                machine.write_file("etc/apt/mirrors.list", mirror_list.decode())
            machine.write_file("etc/apt/sources.list", f"deb mirror+{list_uri} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::http::Timeout "3600";\n')
            archive_urls = f"mirror+{list_uri} --archive-url {first_url} --archive-url {second_url}"
            if name in RELEASES and "--container" in sys.argv:
                machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {archive_urls}")
            elif name in RELEASES:
                machine.enable_peer(peer, archive_urls)
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.pause_process()
        processes = {name: machine.start_script("apt-get --yes --download-only install hello") for name, machine in machines.items()}
        assert all(event.wait(100) for event in first_events.values()), "apt did not request the package from the first mirror"
        assert processes["stock apt"].wait(100) == 0, processes["stock apt"].stdout.read()
        deadline = time.monotonic() + FAILOVER_TIMEOUT_S
        blocked_names = [name for name in RELEASES if not second_events[name].wait(deadline - time.monotonic()) and processes[name].poll() is None]
        site.cluster.origin.process.send_signal(signal.SIGCONT)
        exit_codes = [processes[name].wait(100) for name in RELEASES]
        return not blocked_names and not any(exit_codes), (
            f"blocked without a request to the second mirror: {blocked_names}; exit codes after the origin resumed: {exit_codes}")


run_check(check_promise)
