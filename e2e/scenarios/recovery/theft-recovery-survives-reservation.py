#!/usr/bin/env python3
"""After the guide's recovery from a theft, a publish succeeds.

Trigger: a client with the stolen signing key sends each voter one Reserve request with the generation 2^63 - 1. The operator follows
"Recover from a theft" and restarts the trackers one at a time. --piece-numbers reserves the highest piece number instead.
--voter uses the key of one voter, which the operator replaces before that recovery.
--epoch-end reserves the last generation that the stolen key may sign. With --released, trackers of the previous release
grant the reservation, and are then upgraded.
Expected: `publish` succeeds. The control reserves the next generation and the next 1,000 piece numbers.
"""
# variants: --piece-numbers --voter --epoch-end --released
from lib import IS_CONTROL

import os
import shutil
import socket
import sys

from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, start_cluster
from lib.network import split_address
from lib.process import format_output
from lib.protocol import decode_fields, encode_field, encode_varint, read_varint
from lib.quorum import convert_key, create_quorum_context

MAX_COUNTER, LAST_GENERATION_OF_FIRST_EPOCH = 2**63 - 1, 10**8 - 1
STATE_VERSION_FIELD, RESERVE_FIELD, GRANTED_FIELD = 1, 4, 8


def send_reservation(context, tracker, *numbers):
    """numbers are the fields of Reserve. Returns whether the voter grants it."""
    reservation = b"".join(encode_field(field_number, number) for field_number, number in enumerate(numbers, 1))
    request = encode_field(STATE_VERSION_FIELD, bytes(3)) + encode_field(RESERVE_FIELD, reservation)
    with context.wrap_socket(socket.create_connection(split_address(tracker.address), 30)) as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_varint(len(request)) + request)
        return bool(decode_fields(reader.read(read_varint(reader)))[GRANTED_FIELD])


def check_promise():
    with start_cluster(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if "--released" in sys.argv else None) as cluster:
        origin = cluster.origin
        cluster.write_archive([("hello", "1", 5000)])
        published = cluster.publish_once()
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        uses_voter_key = "--voter" in sys.argv
        context = create_quorum_context(convert_key(
            cluster.directory, cluster.directory / "keys/0.key" if uses_voter_key else backup_directory / "signing.key"))
        generation, next_piece_number = published["generation"] + 1, published["next_piece_number"] + 1000
        if not IS_CONTROL and "--epoch-end" in sys.argv:
            generation = LAST_GENERATION_OF_FIRST_EPOCH
        elif not IS_CONTROL:
            generation, next_piece_number = (generation, MAX_COUNTER) if "--piece-numbers" in sys.argv else (MAX_COUNTER, next_piece_number)
        grant_count = sum(send_reservation(context, tracker, generation, published["next_piece_number"], next_piece_number,
                                           published["generation"]) for tracker in cluster.trackers)
        assert grant_count == 3 or not (IS_CONTROL or {"--epoch-end", "--released"} & set(sys.argv))
        if "--released" in sys.argv:
            cluster.upgrade_nodes()
        if uses_voter_key:
            cluster.replace_tracker(0)
        origin.stop_process()
        if not uses_voter_key:
            shutil.copy(backup_directory / "state", origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        for tracker in cluster.trackers:
            tracker.restart_process()
            tracker.wait_for_status("voting", True)
        cluster.write_archive([("hello", "2", 5000)])
        result = cluster.try_publish()
        return result.returncode == 0, f"{grant_count} voters granted the reservation; publish after the recovery: {format_output(result)}"


run_check(check_promise)
