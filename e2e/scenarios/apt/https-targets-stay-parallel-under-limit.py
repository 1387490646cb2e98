#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s, also with a Dl-Limit.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror. That mirror redirects
each of three packages to another https host. The hosts deliver once all have a request, or 20 s after the first.
Expected: all hosts transfer concurrently, as with stock apt. In the control, pkgswarm is not enabled.
"""

from lib import IS_CONTROL

import contextlib
import ssl
import threading

from lib.check import run_check
from lib.mirror import Mirror
from lib.process import run_command
from lib.site import start_site

HOSTS = {f"package{index}": f"127.0.1.{index + 1}" for index in range(3)}
RESPONSE_TIMEOUT_S = 20


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 6_000_000) for name in HOSTS])
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        state_directory.mkdir()
        site.mount_file_system(state_directory, "-t", "tmpfs", "-o", "size=120000000,mode=755", "tmpfs")
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        certificate_path, key_path = machine.root / "etc/apt/certificate.pem", site.cluster.directory / "key.pem"
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key_path, "-out", certificate_path,
                    "-subj", "/CN=mirror", "-addext", "subjectAltName=" + ",".join(f"IP:{host}" for host in HOSTS.values()))
        certificate_path.chmod(0o644)
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls_context.load_cert_chain(certificate_path, key_path)
        barrier = threading.Barrier(len(HOSTS), timeout=RESPONSE_TIMEOUT_S)

        class TargetServer(Mirror):
            def get_request(self):
                connection, address = self.socket.accept()
                return tls_context.wrap_socket(connection, server_side=True), address

        def delay_response(handler):
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait()

        targets = {f"pool/main/{name}_1_amd64.deb": TargetServer(site.archive.directory, delay_response, host)
                   for name, host in HOSTS.items()}
        source = Mirror(site.archive.directory, host="127.0.0.4")
        source.intercept = lambda handler: handler.archive_path in targets and handler.send_content(
            302, b"", {"Location": targets[handler.archive_path].url.replace("http:", "https:") + handler.path})
        machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
        machine.write_file("etc/apt/apt.conf.d/20limit", 'Acquire::http::Dl-Limit "20000"; Acquire::pkgswarm::Timeout "60";\n'
                                                         'Acquire::https::CaInfo "/etc/apt/certificate.pem";\n')
        machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            machine.enable_peer(peer, source.url)
        machine.require_success("apt-get --yes --download-only install " + " ".join(HOSTS))
        assert all(target.requests for target in targets.values()), "a target has no request"
        return not barrier.broken, f"the hosts transferred concurrently: {not barrier.broken}"


run_check(check_promise)
