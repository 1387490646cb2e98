#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror.
That mirror redirects each of six packages to another host, which answers once all six have a request, or 25 s after the first.
Expected: all hosts transfer concurrently, as with stock apt. In the control, the peer is stopped, so apt uses its mirror too.
"""

from lib import IS_CONTROL

import threading

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

PACKAGE_NAMES = [f"package{index}" for index in range(6)]
RESPONSE_TIMEOUT_S = 25


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 6_000_000) for name in PACKAGE_NAMES])
        active_paths, concurrency_samples, may_respond = set(), [], threading.Event()

        def delay_response(handler):
            active_paths.add(handler.path)
            concurrency_samples.append(len(active_paths))
            if max(concurrency_samples) == len(PACKAGE_NAMES):
                may_respond.set()
            may_respond.wait(RESPONSE_TIMEOUT_S)
            may_respond.set()
            active_paths.discard(handler.path)

        targets = {f"pool/main/{name}_1_amd64.deb": Mirror(site.archive.directory, delay_response, f"127.0.1.{index + 1}")
                   for index, name in enumerate(PACKAGE_NAMES)}
        source = Mirror(site.archive.directory, host="127.0.0.4")
        source.intercept = lambda handler: handler.archive_path in targets and handler.send_content(
            302, b"", {"Location": targets[handler.archive_path].url + handler.path})
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        state_directory.mkdir()
        site.mount_file_system(state_directory, "-t", "tmpfs", "-o", "size=250000000,mode=755", "tmpfs")
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.require_success("apt-get update --error-on=any")
        command = "apt-get clean; apt-get -o Acquire::pkgswarm::Timeout=60 --yes --download-only install " + " ".join(PACKAGE_NAMES)
        machine.enable_peer(peer, source.url)
        if IS_CONTROL:
            peer.kill_process()
        result = machine.run_script(command)
        assert result.returncode == 0, result.output
        return max(concurrency_samples) >= len(targets), (
            f"at most {max(concurrency_samples)} of {len(targets)} hosts transferred concurrently; apt took {result.duration_s:.1f} s")


run_check(check_promise)
