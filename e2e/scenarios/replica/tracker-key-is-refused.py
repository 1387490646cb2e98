#!/usr/bin/env python3
"""A replica and a tracker never share a key, with which either machine could act as the other.

Trigger: `roster add-replica` gets a tracker's key, and `roster add-tracker` a replica's.
Expected: both fail, name the key's owner, and leave the roster unchanged. The control adds a tracker with a new key.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.process import format_output


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        roster, key_directory = cluster.origin.get_roster(), cluster.directory / "keys"
        if IS_CONTROL:
            cluster.change_roster("add-tracker", "--key", key_directory / "new.key", allocate_address())
            return cluster.origin.get_roster() != roster, "a new key is accepted"
        for command, key_name, owner in (("add-replica", "0.key", cluster.trackers[0]), ("add-tracker", "replicas/0.key", cluster.replicas[0])):
            result = cluster.origin.try_command("roster", command, "--key", key_directory / key_name, allocate_address())
            if result.returncode == 0 or owner.address not in result.stderr or cluster.origin.get_roster() != roster:
                return False, f"{command}: {format_output(result)}"
        return True, "both keys are refused"


run_check(check_promise)
