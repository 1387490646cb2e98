#!/usr/bin/env python3
"""REC11, security.md "Signing key cannot outlive a rotation": a thief's pins do not keep a replica's disk space after the recovery.

Trigger: the only replica has a 64 MB disk. A client with the stolen signing key pins 40 MB of its own files there for the
generation 2^63 - 1, and uploads them. The operator follows "Recover from a theft", restarts the replica, and publishes 30 MB.
Expected: `publish` succeeds. The control pins the files for the current generation.
"""
from lib import IS_CONTROL

import base64
import hashlib
import http.client
import shutil
import socket
import ssl
import struct

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, start_cluster
from lib.disk import move_to_small_disk
from lib.network import split_address
from lib.process import format_output, run_command
from lib.replica import wait_for_copies

PKCS8_ED25519_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
PROTOCOL, PIECE_SIZE = "pkgswarm-replication/1", 16384


def connect_to_replica(directory, stolen_key_path, replica):
    seed = base64.b64decode(stolen_key_path.read_text().strip().split("+", 4)[4])[1:]
    key_path, certificate_path = directory / "client.key", directory / "client.crt"
    key_path.write_text(f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(PKCS8_ED25519_PREFIX + seed).decode()}\n-----END PRIVATE KEY-----\n")
    run_command("openssl", "req", "-x509", "-key", key_path, "-subj", "/CN=client", "-out", certificate_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate_path, key_path)
    context.set_alpn_protocols([PROTOCOL])
    tcp_socket = socket.create_connection(split_address(replica.address), 60)
    tcp_socket.sendall(f"GET /.pkgswarm/replication HTTP/1.1\r\nHost: replica\r\nConnection: Upgrade\r\nUpgrade: {PROTOCOL}\r\n\r\n".encode())
    assert b" 101 " in tcp_socket.recv(4096)
    connection = http.client.HTTPConnection("replica")
    connection.sock = context.wrap_socket(tcp_socket)
    return connection


def send_request(connection, path, body):
    connection.request("POST", path, body)
    response = connection.getresponse()
    return response.status, response.read()[:200]


def encode_blob(content):
    content_hash = hashlib.sha256(content).digest()
    return struct.pack(">QQ", 0, len(content)) + content_hash + bytes(32)


def check_promise():
    with start_cluster(replica_count=1, origin_arguments=["--delta-threads=0"]) as cluster:
        origin, replica = cluster.origin, cluster.replicas[0]
        move_to_small_disk(replica, "64m")
        generation = cluster.publish_suite([("hello", "1", 5000)])
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        origin.stop_process()
        connection = connect_to_replica(cluster.directory, backup_directory / "signing.key", replica)
        contents = [generate_content(index, PIECE_SIZE) for index in range(2500)]
        pin_status, _ = send_request(connection, f"/pin?generation={generation if IS_CONTROL else 2**63 - 1}&retained-generations=28",
                                     b"".join(map(encode_blob, contents)))
        for offset in range(0, len(contents), 100) if pin_status == 200 else ():
            response = send_request(connection, "/files", b"".join(encode_blob(content) + content for content in contents[offset:offset + 100]))
            assert response[0] == 200, response
        shutil.copy(backup_directory / "state", origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        cluster.publish_suite([("hello", "2", 5000)])
        replica.restart_process()
        wait_for_copies(cluster, 2)
        cluster.write_archive([("hello", "3", 30_000_000)])
        result = cluster.try_publish()
        return result.returncode == 0, f"publish after the recovery: {format_output(result, 400)}"


run_check(check_promise)
