#!/usr/bin/env python3
"""P6, P7: a download costs about as much as with stock apt, and leaves the same files.

Trigger: the source is a list of two mirrors, and only the second one has the 10 packages. The peer has no room for them.
The link has 30 Mbit/s. The origin is paused until 1.5 s after the first mirror's first 404.
Expected: `apt-get download` transfers at most 1.25 times the bytes of stock apt.
With --files there is one package, and the output directory must hold nothing else. The control's origin is not paused.
"""
# variants: --files

from lib import IS_CONTROL

import os
import pathlib
import signal
import sys
import threading
import time

from lib.check import run_check
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import RELEASES, start_site

CHECKS_FILES = "--files" in sys.argv
PACKAGES = [("hello", "1", 10_000_000)] if CHECKS_FILES else [(f"package{index}", "1", 2_000_000) for index in range(10)]
PAUSE_DURATION_S = 1.5


def read_received_size():
    return int(pathlib.Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def check_promise():
    with start_site() as site:
        site.publish_suite(PACKAGES)
        request_event = threading.Event()

        def refuse_package(handler):
            if "/pool/" in handler.path:
                request_event.set()
                return handler.send_content(404, b"")

        lagging_mirror = Mirror(site.mirror.directory, refuse_package, "127.0.0.4")
        peer = site.start_peer("--max-store-size=1MB")
        run_command("ip", "link", "set", "lo", "mtu", "1500")
        run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "30mbit", "burst", "32kb", "latency", "50ms")
        sizes, extra_files, observations = {}, [], []
        for name in ("stock apt", *RELEASES):
            machine = site.create_machine(name if name in RELEASES else "trixie")
            machine.write_file("etc/apt/mirrors.list", f"{lagging_mirror.url}\tpriority:1\n{site.mirror.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if name in RELEASES:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any && install --directory --owner _apt /output")
            if not IS_CONTROL:
                site.cluster.origin.pause_process()
            request_event.clear()
            start_size, start_time = read_received_size(), time.monotonic()
            process = machine.start_script("cd /output && apt-get download " + " ".join(package[0] for package in PACKAGES))
            assert request_event.wait(60), "apt did not request a package from the first mirror"
            time.sleep(PAUSE_DURATION_S)
            site.cluster.origin.process.send_signal(signal.SIGCONT)
            output = process.communicate(timeout=100)[0]
            assert process.returncode == 0 and "DATA RACE" not in output, output
            sizes[name] = read_received_size() - start_size
            file_names = [file_name for file_name in os.listdir(machine.root / "output") if not file_name.endswith(".deb")]
            extra_files += file_names
            observations.append(f"{name}: {sizes[name] / 1e6:.0f} MB in {time.monotonic() - start_time:.1f} s, extra files {file_names}")
        return not (bool(extra_files) if CHECKS_FILES else max(sizes.values()) > 1.25 * sizes["stock apt"]), "; ".join(observations)


run_check(check_promise)
