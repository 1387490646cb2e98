#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s, also with credentials.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of six packages to another host, which needs the password in auth.conf, mode 600. The hosts deliver once all six have
a request with the password, or 20 s after the first. With --proxy, only apt's proxy needs the password.
Expected: all hosts transfer concurrently, as with stock apt. In the control, pkgswarm is not enabled.
"""
# variants: --proxy

from lib import IS_CONTROL

import sys
import threading

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site

PACKAGE_NAMES = [f"package{index}" for index in range(6)]
RESPONSE_TIMEOUT_S = 20
USES_PROXY = "--proxy" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 6_000_000) for name in PACKAGE_NAMES])
        active_paths, concurrency_samples, may_respond = set(), [], threading.Event()
        header_name, refusal_status = ("Proxy-Authorization", 407) if USES_PROXY else ("Authorization", 401)

        def delay_response(handler):
            if header_name not in handler.headers:
                return handler.send_content(refusal_status, b"")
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
        protected_servers = targets.values()
        if USES_PROXY:
            protected_servers = [proxy := Mirror(site.archive.directory, delay_response, "127.0.0.50")]
            machine.write_file("etc/apt/apt.conf.d/20proxy",
                               f'Acquire::http::Proxy "{proxy.url}"; Acquire::http::Proxy::127.0.0.4 "DIRECT";\n')
        machine.write_file("etc/apt/auth.conf", "".join(
            f"machine {server.url} login user password secret\n" for server in protected_servers), 0o600)
        if not IS_CONTROL:
            machine.enable_peer(peer, source.url)
        result = machine.run_script(
            "apt-get -o Acquire::pkgswarm::Timeout=60 --yes --download-only install " + " ".join(PACKAGE_NAMES))
        assert result.returncode == 0, result.output
        return max(concurrency_samples) >= len(targets), (
            f"at most {max(concurrency_samples)} of {len(targets)} hosts transferred concurrently; apt took {result.duration_s:.1f} s")


run_check(check_promise)
