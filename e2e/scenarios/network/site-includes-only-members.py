#!/usr/bin/env python3
"""docs/guides/sites.md: a member has an address in the peer's site networks, or both its site name and its public address.

Trigger: a holder with sharing = "lan" has a site name. Machines in other subnets request its file. Every private address is routed.
Expected: the member gets it without a server. The machines with another name, no name, another public address or the previous release use the
servers, and neither they nor the holder dial each other. One that counts the holder as a member by its own network is refused.
With --network, the site is a network without a NAT. The control has only the member.
"""
# variants: --network
# needs-idle-host

from lib import IS_CONTROL

import os
import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.office import SERVER_HOST, Office, prepare_internet

PATH, SIZE = "pool/tool_1_all.deb", 2_000_000


def check_promise():
    prepare_internet()
    uses_network = "--network" in sys.argv
    with start_cluster(host=SERVER_HOST) as cluster:
        cluster.write_file(PATH, generate_content(PATH, SIZE))
        generation, office, other_office = cluster.publish_archive(), Office(cluster, has_nat=not uses_network), Office(cluster)
        setting = f"--site-network={office.network}" if uses_network else "--site=berlin"
        holder = office.start_workstation(generation, "--sharing=lan", setting)
        holder.download_file(PATH)
        member, failures = office.start_workstation(generation, "--sharing=lan", setting), []
        if byte_count := member.download_file(PATH):
            failures.append(f"member: expected no server bytes, actual {byte_count}")
        if (neighbor_count := member.peer.get_status()["lan_neighbor_count"]) != 1:
            failures.append(f"member: expected 1 LAN neighbor, actual {neighbor_count}")
        if counted_bytes := holder.peer.get_status()["monthly_upload_bytes"]:
            failures.append(f"{counted_bytes} bytes to a member count toward the monthly limit")

        non_members = {"other public address": (other_office, setting, "--sharing=lan"), "previous release": (office,)}
        if not uses_network:
            non_members |= {"other name": (office, "--site=paris"), "no name": (office, "--sharing=lan"),
                            "own network": (office, f"--site-network={office.network}", "--sharing=lan")}
        uploaded_bytes = holder.peer.get_status()["bytes_uploaded"]
        for name, (non_member_office, *arguments) in {} if IS_CONTROL else non_members.items():
            cluster.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"] if name == "previous release" else cluster.tested_binary_path
            non_member = non_member_office.start_workstation(generation, *arguments)
            if (byte_count := non_member.download_file(PATH)) < SIZE:
                failures.append(f"{name}: only {byte_count} server bytes")
            if holder.count_dials(non_member) or bool(non_member.count_dials(holder)) != (name == "own network"):
                failures.append(f"{name}: {holder.count_dials(non_member)} dials from the holder, {non_member.count_dials(holder)} to it")
            non_member.peer.stop_process()
        if byte_count := holder.peer.get_status()["bytes_uploaded"] - uploaded_bytes:
            failures.append(f"the holder uploaded {byte_count} bytes outside its site")
        return not failures, "; ".join(failures) or "only the member received the holder's file"


run_check(check_promise)
