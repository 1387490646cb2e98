#!/usr/bin/env python3
"""Downloads continue within 10 s of an outage's end.

Trigger: all packets between two neighbors are dropped for 29 s, while both keep their tracker and announce a new
roster to each other. TCP's next retransmission is then due over 20 s after the outage. One of them requests a
package that only the other has. Expected: it arrives within 10 s. With --control no packet is dropped.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.network import split_address
from lib.process import run_command

FIRST_PATH, SECOND_PATH = "pool/main/first_1_amd64.deb", "pool/main/second_1_amd64.deb"


def check():
    with start_cluster() as cluster:
        cluster.write_file(FIRST_PATH, generate_content(FIRST_PATH, 100_000))
        content = cluster.write_file(SECOND_PATH, generate_content(SECOND_PATH, 100_000))
        generation = cluster.publish_archive()
        holder, requester = cluster.spawn_peer(), cluster.spawn_peer()
        for peer in holder, requester:
            peer.wait_for_generation(generation)
        for peer, path in (holder, FIRST_PATH), (holder, SECOND_PATH), (requester, FIRST_PATH):
            peer.fetch_file(path)
        time.sleep(3)
        assert requester.get_status()["bytes_from_peers"] > 0, "the peers have no session"

        ports = [split_address(peer.address)[1] for peer in (holder, requester)]
        sessions = [line.split()[-2:] for line in run_command("ss", "-Htn", "state", "established").splitlines()]
        server_ports = {split_address(node.address)[1] for node in (cluster.origin, *cluster.trackers)}
        port_pairs = {(first, second) for first, second in ([split_address(end)[1] for end in ends] for ends in sessions)
                      if {first, second} & set(ports) and not {first, second} & server_ports}
        assert port_pairs, "no connection between the peers"
        rules = "".join(f"tcp sport {first} tcp dport {second} drop; " for first, second in port_pairs if not IS_CONTROL)
        run_command("nft", "-f", "-", input=f"table ip outage {{ chain input {{ type filter hook input priority 0; {rules}}}; }}\n")
        cluster.origin.run_command("withdraw", "0" * 64)
        cluster.origin.kill_process()
        time.sleep(29)
        run_command("nft", "delete", "table", "ip", "outage")

        start_time = time.monotonic()
        status_code, body = PipelinedClient(requester.http_address, [SECOND_PATH], 60).read_response()
        duration_s = time.monotonic() - start_time
        return body == content and duration_s <= 10, f"status {status_code} after {duration_s:.1f} s"


run_check(check)
