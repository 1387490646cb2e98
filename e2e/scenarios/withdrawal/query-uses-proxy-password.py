#!/usr/bin/env python3
"""apt fails a file that was withdrawn while the peer was stopped, also behind a proxy with a password.

Trigger: the origin is down, and the tunnel to apt's https mirror needs the proxy's password in auth.conf, mode 600.
With --socks, the proxy uses SOCKS 5.
With --login-page, there is no proxy, and the mirror answers a request without its password with 200 and a page.
Expected: `apt-get download` refuses the package. In the control, auth.conf has mode 644.
"""
# variants: --login-page --socks

from lib import IS_CONTROL

import select
import socket
import sys

from lib.check import run_check
from lib.mirror import Mirror, MirrorHandler, TlsMirror
from lib.site import start_site

PASSWORD_METHOD = 2


class TunnelHandler(MirrorHandler):
    def do_CONNECT(self):
        self.close_connection = True
        if "Proxy-Authorization" not in self.headers:
            return self.send_content(407, b"")
        self.relay_connection(tuple(self.path.split(":")), b"HTTP/1.1 200 OK\r\n\r\n")

    def relay_connection(self, address, reply):
        with socket.create_connection(address) as server:
            self.wfile.write(reply)
            destinations = {server: self.connection, self.connection: server}
            while data := (source := select.select(list(destinations), [], [])[0][0]).recv(65536):
                destinations[source].sendall(data)


class SocksHandler(TunnelHandler):
    def read_field(self):
        return self.rfile.read(self.rfile.read(1)[0])

    def handle(self):
        self.rfile.read(1)  # The protocol version.
        if PASSWORD_METHOD not in self.read_field():
            return self.wfile.write(b"\x05\xff")
        self.wfile.write(bytes([5, PASSWORD_METHOD]))
        self.rfile.read(1)  # The version of the authentication method.
        assert (self.read_field(), self.read_field()) == (b"user", b"secret")
        self.wfile.write(b"\x01\x00")
        self.rfile.read(4)  # A CONNECT request with a host name.
        address = self.read_field().decode(), int.from_bytes(self.rfile.read(2), "big")
        self.relay_connection(address, b"\x05\x00\x00\x01" + bytes(6))


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000)])
        protected_server = source = TlsMirror(site.archive.directory, site.cluster.directory)
        peer, machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        machine.use_tls_source(source, source.url)
        if "--login-page" in sys.argv:
            source.intercept = lambda handler: "Authorization" not in handler.headers and handler.send_content(200, b"Log in")
        else:
            protected_server = Mirror(host="127.0.0.4")
            protected_server.RequestHandlerClass = TunnelHandler
            if "--socks" in sys.argv:
                protected_server.RequestHandlerClass = SocksHandler
                protected_server.url = protected_server.url.replace("http:", "socks5h:")
            machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::https::Proxy "{protected_server.url}";\n')
        machine.write_file("etc/apt/auth.conf", f"machine {protected_server.url} login user password secret\n",
                           0o644 if IS_CONTROL else 0o600)
        machine.write_file("etc/apt/apt.conf.d/20timeout", 'Acquire::pkgswarm::Timeout "60";\n')
        machine.enable_peer(peer, source.url).require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        site.cluster.origin.kill_process()
        result = machine.run_script("cd /tmp && apt-get download harmful")
        assert result.returncode == 0 or "withdrawn" in result.output, result.output
        return result.returncode != 0, f"apt accepted the withdrawn package: {result.returncode == 0}"


run_check(check_promise)
