#!/usr/bin/env python3
"""The recovery from a theft publishes while one of two replicas is down.

Trigger: as in theft-recovery-survives-unusable-head.py, the thief has committed a head with an unusable index (with --unlisted,
with none). One of two replicas is down during the recovery.
Expected: the publish exits 0, and the peer follows. In the control, the thief commits nothing, and that replica is down too.
"""
# variants: --unlisted
# slow
from lib import IS_CONTROL

import base64
import hashlib
import io
import shutil
import socket
import struct
import sys
import time
import tomllib

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, start_cluster
from lib.network import split_address
from lib.process import format_output, run_command
from lib.protocol import decode_fields, encode_field, encode_varint, parse_state, read_varint
from lib.quorum import convert_key, create_quorum_context

STATE_VERSION_FIELD, STATE_FIELD, ACCEPT_FIELD, ERROR_FIELD, MISSING_OBJECTS_FIELD = 1, 2, 5, 3, 4
FIXED64_KEY_TAG = bytes([1 << 3 | 1])
SNAPSHOT = generate_content("snapshot", 100)


def encode_string(content):
    return encode_varint(len(content)) + content


def forge_state(cluster, key_path, encoded_state):
    """Returns encoded_state with a child of its head, and that head's generation."""
    parent, stream = parse_state(encoded_state), io.BytesIO(encoded_state)
    prefix = encode_varint(read_varint(stream)) + encode_varint(read_varint(stream))
    prefix += b"".join(encode_string(stream.read(read_varint(stream))) for _ in range(2))
    generation = parent["generation"] + 1
    section = encode_string(b"") + encode_varint(generation) + encode_varint(len(SNAPSHOT)) + hashlib.sha256(SNAPSHOT).digest() + bytes(3)
    head = (encode_varint(1) + encode_varint(generation) + bytes.fromhex(parent["head_hash"]) + encode_varint(parent["next_piece_number"])
            + encode_varint(int(time.time())) + encode_varint(1) + section)
    swarm = tomllib.loads(cluster.swarm_path.read_text())
    swarm_id = hashlib.sha256(f"pkgswarm swarm\n{swarm['root-key']}\n{swarm['name']}\n".encode()).hexdigest()
    note_path, signature_path = cluster.directory / "note", cluster.directory / "signature"
    note_path.write_text(f"pkgswarm head v1\n{swarm_id}\n{base64.b64encode(head).decode()}\n")
    run_command("openssl", "pkeyutl", "-sign", "-rawin", "-inkey", key_path, "-in", note_path, "-out", signature_path)
    return prefix + encode_string(head + signature_path.read_bytes()), generation


def send_request(context, tracker, fields):
    with context.wrap_socket(socket.create_connection(split_address(tracker.address), 30)) as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_string(encode_field(STATE_VERSION_FIELD, bytes(3)) + fields))
        response = decode_fields(reader.read(read_varint(reader)))
        if response[MISSING_OBJECTS_FIELD]:
            connection.sendall(SNAPSHOT)
            response = decode_fields(reader.read(read_varint(reader)))
        assert not response[ERROR_FIELD], response[ERROR_FIELD]


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        origin = cluster.origin
        peer = cluster.start_peer()
        peer.wait_for_generation(cluster.publish_suite([("hello", "1", 5000)]))
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        key_path = convert_key(cluster.directory, backup_directory / "signing.key")
        context = create_quorum_context(key_path)
        state, generation = forge_state(cluster, key_path, origin.fetch_file(".pkgswarm/state"))
        origin.stop_process()
        snapshot_hash = hashlib.sha256(SNAPSHOT).digest()
        snapshot = (FIXED64_KEY_TAG + struct.pack("<Q", int.from_bytes(snapshot_hash[:8]) | 1 << 63) + encode_field(2, len(SNAPSHOT))
                    + encode_field(3, snapshot_hash) + encode_field(4, bytes(32)))
        proposal = encode_field(1, generation) + encode_field(2, state) + (b"" if "--unlisted" in sys.argv else encode_field(3, snapshot))
        for tracker in () if IS_CONTROL else cluster.trackers:
            send_request(context, tracker, encode_field(ACCEPT_FIELD, proposal))
        for tracker in cluster.trackers:
            send_request(context, tracker, encode_field(STATE_FIELD, state))
        cluster.write_archive([("hello", "2", 5000)])
        shutil.copy(backup_directory / "state", origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        cluster.replicas[0].kill_process()
        origin.start_process()
        if (result := cluster.try_publish()).returncode:
            return False, f"publish after the recovery: {format_output(result, 500)}"
        generation = origin.get_status()["generation"]
        return try_wait_until(lambda: peer.get_status()["generation"] == generation, 30), f"the peer shows {peer.get_status()['generation']} of {generation}"


run_check(check_promise)
