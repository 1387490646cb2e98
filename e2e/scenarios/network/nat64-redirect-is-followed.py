#!/usr/bin/env python3
"""N8, B10: a peer on an IPv6-only network with DNS64 takes packages from a public mirror, not from the origin.

Kind of fault: an address in 64:ff9b::/96 has no scope, instead of the scope of the IPv4 address that it contains.
Trigger: the roster's mirror is a redirector with native IPv6. It redirects to an IPv4-only mirror, for which DNS64
returns an address in 64:ff9b::/96. Stock apt follows that redirect.
Expected: the origin sends no package byte. In the control, the target has a native IPv6 address.
"""
# expected-failure: from the origin and 0 from the mirror

from lib import IS_CONTROL

import socket
import tempfile

from lib.apt import AptRoot, Mirror, write_suite
from lib.client import run_check
from lib.cluster import run_command, start_cluster

REDIRECTOR_ADDRESS = "2001:db8:1::1"
TARGET_ADDRESS = "2001:db8:2::1" if IS_CONTROL else "64:ff9b::198.51.100.7"
PACKAGES = [(f"tool{index}", "1", 500_000) for index in range(10)]


class Ipv6Mirror(Mirror):
    address_family = socket.AF_INET6


def check_promise():
    with tempfile.NamedTemporaryFile("w") as hosts_file:
        print(f"127.0.0.1 localhost\n{REDIRECTOR_ADDRESS} redirector.example.org\n{TARGET_ADDRESS} target.example.org", file=hosts_file, flush=True)
        run_command("mount", "--bind", hosts_file.name, "/etc/hosts")  # The mount and network namespaces are private.
        for address in (REDIRECTOR_ADDRESS, TARGET_ADDRESS):
            run_command("ip", "address", "add", address, "dev", "lo")
        target = Ipv6Mirror(host=TARGET_ADDRESS)
        redirector = Ipv6Mirror(host=REDIRECTOR_ADDRESS, intercept=lambda handler: handler.send_content(
            302, b"", {"Location": f"http://target.example.org:{target.server_port}{handler.path}"}))
        redirector_url = f"http://redirector.example.org:{redirector.server_port}"
        with start_cluster([redirector_url]) as cluster:
            target.directory, peer = cluster.archive_directory, cluster.start_peer()
            write_suite(cluster.archive_directory, PACKAGES)
            peer.wait_for_generation(cluster.publish_archive())
            stock_root = AptRoot(cluster.directory / "stock", f"deb [trusted=yes] {redirector_url} stable main\n")
            stock_root.run_program("apt-get", "update", "--error-on=any", check=True)
            stock_root.run_program("apt-get", "download", "tool0", cwd=stock_root.directory, check=True)
            earlier_status = peer.get_status()
            peer.run_command("get", *(f"pool/{name}_1_all.deb" for name, _, _ in PACKAGES))
            origin_bytes, mirror_bytes = (peer.get_status()[name] - earlier_status[name] for name in ("bytes_from_origin", "bytes_from_mirrors"))
            return origin_bytes > mirror_bytes, f"stock apt uses the mirror; the peer took {origin_bytes} bytes from the origin and {mirror_bytes} from the mirror"


run_check(check_promise)
