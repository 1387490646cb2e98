"""Decoders of the signed state and of Protocol Buffers, and the client end of a session."""

import collections
import hashlib
import io
import itertools
import socket
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import Any, BinaryIO

from lib.network import split_address
from lib.node import Node
from lib.process import run_command

SESSION_PROTOCOL = "pkgswarm/1"
Fields = dict[int, list[Any]]


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded + bytes([value]))


def read_varint(reader: BinaryIO) -> int:
    value = shift = 0
    while True:
        next_byte = reader.read(1)
        if not next_byte:
            raise EOFError("the stream ended inside or before a varint")
        value, shift = value | (next_byte[0] & 0x7F) << shift, shift + 7
        if next_byte[0] < 0x80:
            return value


def encode_field(field_number: int, value: int | bytes) -> bytes:
    """Encodes a Protocol Buffers field: an int as a varint, bytes as length-delimited."""
    if isinstance(value, int):
        return encode_varint(field_number << 3) + encode_varint(value)
    return encode_varint(field_number << 3 | 2) + encode_varint(len(value)) + value


def decode_varints(encoded: bytes) -> list[int]:
    values, value, shift = [], 0, 0
    for next_byte in encoded:
        value, shift = value | (next_byte & 0x7F) << shift, shift + 7
        if next_byte < 0x80:
            values.append(value)
            value = shift = 0
    return values


def decode_fields(encoded: bytes) -> Fields:
    """Returns the list of values of each field number of a Protocol Buffers message."""
    fields: Fields = collections.defaultdict(list)
    reader = io.BytesIO(encoded)
    while reader.tell() < len(encoded):
        field_number, wire_type = divmod(read_varint(reader), 8)
        if wire_type == 0:
            fields[field_number].append(read_varint(reader))
        else:
            fields[field_number].append(reader.read({1: 8, 5: 4}.get(wire_type) or read_varint(reader)))
    return fields


def decode_keys(packed_fields: Iterable[bytes]) -> list[int]:
    return list(itertools.accumulate(decode_varints(b"".join(packed_fields))))


def encode_piece_frame(key: int, piece_index: int, data: bytes = b"") -> bytes:
    """Empty data is a rejection."""
    return encode_varint(2 * len(data) + 1) + encode_varint(key) + encode_varint(piece_index + 1) + data


def parse_state(encoded: bytes) -> dict[str, Any]:
    """Decodes the fields of a signed state that docs/reference/formats.md lists first."""
    stream = io.BytesIO(encoded)
    _, serial = read_varint(stream), read_varint(stream)
    _, roster, head = (stream.read(read_varint(stream))[:-64] for _ in range(3))
    state = {"serial": serial, "roster": roster, "roster_sequence": read_varint(io.BytesIO(roster)), "generation": 0}
    if head:
        stream = io.BytesIO(head)
        read_varint(stream)
        state.update(generation=read_varint(stream), parent=stream.read(32).hex(),
                     next_piece_number=read_varint(stream), head_hash=hashlib.sha256(head).hexdigest())
    return state


def create_session_context(directory: Path, name: str = "neighbor") -> ssl.SSLContext:
    """Returns a TLS context with a new Ed25519 identity."""
    key_path, certificate_path = directory / f"{name}.key", directory / f"{name}.crt"
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=neighbor",
                "-keyout", key_path, "-out", certificate_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate_path, key_path)
    context.set_alpn_protocols([SESSION_PROTOCOL])
    return context


class Session:
    """The client end of a session, as in docs/reference/session-protocol.md."""

    def __init__(self, context: ssl.SSLContext, node: Node, timeout_s: float = 30) -> None:
        tcp_socket = socket.create_connection(split_address(node.address), timeout_s)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if node.role == "origin":
            tcp_socket.sendall(b"GET /.pkgswarm/session HTTP/1.1\r\nHost: origin\r\nConnection: Upgrade\r\n"
                               + f"Upgrade: {SESSION_PROTOCOL}\r\n\r\n".encode())
            if b" 101 " not in (response := tcp_socket.recv(4096)):
                raise RuntimeError(f"expected status 101, actual {response[:40]!r}")
        self.socket = context.wrap_socket(tcp_socket)
        self.reader = self.socket.makefile("rb")

    def send_message(self, message: bytes, prefix: bytes = b"") -> None:
        self.socket.sendall(prefix + encode_varint(2 * len(message)) + message)

    def read_frame(self) -> tuple[Fields | None, tuple[int, int, bytes] | None]:
        """Returns (fields, None) for a message, or (None, (key, piece_index, data)) for a piece."""
        length, is_piece = divmod(read_varint(self.reader), 2)
        if is_piece:
            return None, (read_varint(self.reader), read_varint(self.reader) - 1, self.reader.read(length))
        return decode_fields(self.reader.read(length)), None

    def close(self) -> None:
        self.reader.close()
        self.socket.close()
