#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s, also with a Dl-Limit.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of three packages to another http host. The hosts deliver once all have a request, or 20 s after the first.
Expected: all hosts transfer concurrently. In the control, pkgswarm is not enabled.
With --queue-limit, Acquire::QueueHost::Limit is 1, and they must not, because each host gets the whole Dl-Limit.
"""
# variants: --queue-limit

from lib import IS_CONTROL

import contextlib
import sys
import threading

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

HOSTS = {f"package{index}": f"127.0.1.{index + 1}" for index in range(3)}
HAS_QUEUE_LIMIT = "--queue-limit" in sys.argv
RESPONSE_TIMEOUT_S = 3 if HAS_QUEUE_LIMIT else 20


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 6_000_000) for name in HOSTS])
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        state_directory.mkdir()
        site.mount_file_system(state_directory, "-t", "tmpfs", "-o", "size=120000000,mode=755", "tmpfs")
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        barrier = threading.Barrier(len(HOSTS), timeout=RESPONSE_TIMEOUT_S)

        def delay_response(handler):
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait()

        targets = {f"pool/main/{name}_1_amd64.deb": Mirror(site.archive.directory, delay_response, host) for name, host in HOSTS.items()}
        source = Mirror(site.archive.directory, host="127.0.0.4")
        source.intercept = lambda handler: handler.archive_path in targets and handler.send_content(
            302, b"", {"Location": targets[handler.archive_path].url + handler.path})
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.write_file("etc/apt/apt.conf.d/20limit", 'Acquire::http::Dl-Limit "20000"; Acquire::pkgswarm::Timeout "60";\n')
        if HAS_QUEUE_LIMIT:
            machine.write_file("etc/apt/apt.conf.d/20queues", 'Acquire::QueueHost::Limit "1";\n')
        machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            machine.enable_peer(peer, source.url)
        machine.require_success("apt-get --yes --download-only install " + " ".join(HOSTS))
        assert all(target.requests for target in targets.values()), "a target has no request"
        return barrier.broken == HAS_QUEUE_LIMIT, f"the hosts transferred concurrently: {not barrier.broken}"


run_check(check_promise)
