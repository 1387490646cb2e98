#!/usr/bin/env python3
"""A peer behind NAT maps its port with UPnP IGD.

Kind of fault: the peer accepts only the canonical form of a router's XML.
Trigger: the device description (1) declares the encoding ISO-8859-1, (2) declares GBK, or (3) has a Latin-1 byte in its
friendly name without a declaration. The peer does not need that name.
Expected: a mapping on each router. In the control, the description is UTF-8.
"""

from lib import IS_CONTROL

import contextlib
import http.server
import socket

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.process import run_command, start_thread

SERVER_HOST, PUBLIC_ADDRESS, HOST_ADDRESS, GATEWAY_ADDRESS = "198.51.100.1", "198.51.100.2", "192.168.77.2", "192.168.77.1"
DESCRIPTION = ('<?xml version="1.0"{declaration}?><root xmlns="urn:schemas-upnp-org:device-1-0"><device><friendlyName>{name}</friendlyName>'
               "<serviceList><service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>"
               "<controlURL>/control</controlURL></service></serviceList></device></root>")
DESCRIPTIONS = {"UTF-8": DESCRIPTION.format(declaration=' encoding="utf-8"', name="Routeur d'entrée").encode()} if IS_CONTROL else {
    "ISO-8859-1": DESCRIPTION.format(declaration=' encoding="ISO-8859-1"', name="Router").encode(),
    "GBK": DESCRIPTION.format(declaration=' encoding="GBK"', name="路由器").encode("gbk"),
    "undeclared Latin-1": DESCRIPTION.format(declaration="", name="Routeur d'entrée").encode("latin-1"),
}


class RouterHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def send_content(self, content):
        self.send_response(200)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self):
        self.server.request_count += 1
        self.send_content(self.server.description)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_content(b'<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response/></s:Body></s:Envelope>')


def answer_searches():
    search_socket = socket.socket(type=socket.SOCK_DGRAM)
    search_socket.bind(("0.0.0.0", 1900))
    search_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton(HOST_ADDRESS))
    response = ("HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\nUSN: uuid:1\r\n"
                f"LOCATION: http://{GATEWAY_ADDRESS}:5000/\r\n\r\n")
    while True:
        search_socket.sendto(response.encode(), search_socket.recvfrom(2000)[1])


def check_promise():
    # The namespace is private. Address translation makes the trackers see a public source address.
    for command in ("link add host0 type veth peer name host1", "link set host0 up", "link set host1 up",
                    f"address add {HOST_ADDRESS}/24 dev host0", f"route add default via {GATEWAY_ADDRESS}",
                    f"route add local {GATEWAY_ADDRESS} dev lo", f"address add {SERVER_HOST} dev lo", f"address add {PUBLIC_ADDRESS} dev lo"):
        run_command("ip", *command.split())
    run_command("nft", "add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }; "
                       f"add rule ip nat out ip daddr {SERVER_HOST} tcp sport 9970-9979 snat to {PUBLIC_ADDRESS}")
    router = http.server.ThreadingHTTPServer(("0.0.0.0", 5000), RouterHandler)
    start_thread(answer_searches)
    start_thread(router.serve_forever)
    with start_cluster(host=SERVER_HOST) as cluster:
        unmapped_names = []
        for port, (name, router.description) in enumerate(DESCRIPTIONS.items(), 9970):
            router.request_count = 0
            peer = Node(cluster, f"peer{port}", "peer", f"0.0.0.0:{port}", "--swarm", cluster.swarm_path,
                        "--http-listen", allocate_address(), "--mdns=false").spawn_process()
            wait_until(lambda: router.request_count, "the peer has requested the description", 30)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: peer.get_status().get("mapped_port"), "port mapped", 5)
            if not peer.get_status().get("mapped_port"):
                unmapped_names.append(name)
            peer.kill_process()
        return not unmapped_names, f"no mapping on {len(unmapped_names)} of {len(DESCRIPTIONS)} routers: {unmapped_names}"


run_check(check_promise)
