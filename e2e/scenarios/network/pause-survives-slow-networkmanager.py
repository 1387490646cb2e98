#!/usr/bin/env python3
"""A metered connection pauses uploads and prefetch.

Trigger: the connection is metered throughout. UPower announces a change while NetworkManager is busy, so that
one answer of NetworkManager takes 4 s. Both services are mocks on a private bus.
Expected: the peer stays paused, and uploads nothing. In the control that answer takes 1 s.
With --hung-upower, UPower never answers instead, and the bus allows a connection 3 unanswered calls.
"""
# variants: --hung-upower

from lib import IS_CONTROL

import itertools
import os
import re
import socket
import struct
import subprocess
import sys
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"
METHOD_CALL, METHOD_RETURN, SIGNAL = 1, 2, 4
# The code and the type of each D-Bus header field.
HEADER_FIELDS = {"path": (1, "o"), "interface": (2, "s"), "member": (3, "s"), "reply_serial": (5, "u"),
                 "destination": (6, "s"), "signature": (8, "g")}


def pad_bytes(encoded, alignment):
    return encoded + bytes(-len(encoded) % alignment)


def encode_value(type_code, value):
    if type_code in "ub":
        return struct.pack("<I", value)
    return struct.pack("<B" if type_code == "g" else "<I", len(value)) + value.encode() + b"\0"


def encode_variant(type_code, value):
    return pad_bytes(encode_value("g", type_code), 4) + encode_value(type_code, value)


class BusService:
    """Owns org.freedesktop.NAME, and answers every call with encoded_variant. The next answer takes delay_s."""

    def __init__(self, socket_path, name, encoded_variant):
        self.name, self.encoded_variant, self.delay_s = f"org.freedesktop.{name}", encoded_variant, 0
        self.serials, self.socket = itertools.count(1), socket.socket(socket.AF_UNIX)
        wait_until(lambda: self.socket.connect_ex(str(socket_path)) == 0, "the bus accepts connections")
        self.reader = self.socket.makefile("rb")
        self.socket.sendall(f"\0AUTH EXTERNAL {str(os.getuid()).encode().hex()}\r\n".encode())
        assert self.reader.readline().startswith(b"OK")
        self.socket.sendall(b"BEGIN\r\n")
        bus = {"path": "/org/freedesktop/DBus", "interface": "org.freedesktop.DBus", "destination": "org.freedesktop.DBus"}
        self.send_message(METHOD_CALL, b"", member="Hello", **bus)
        self.send_message(METHOD_CALL, pad_bytes(encode_value("s", self.name), 4) + bytes(4),
                          member="RequestName", signature="su", **bus)
        start_thread(self.answer_calls)

    def send_message(self, message_type, body, **fields):
        header = b""
        for name, value in fields.items():
            code, type_code = HEADER_FIELDS[name]
            header = pad_bytes(header, 8) + bytes([code]) + encode_value("g", type_code) + encode_value(type_code, value)
        prefix = struct.pack("<cBBBIII", b"l", message_type, 0, 1, len(body), next(self.serials), len(header))
        self.socket.sendall(prefix + pad_bytes(header, 8) + body)

    def announce_change(self):
        body = pad_bytes(pad_bytes(encode_value("s", self.name), 4) + bytes(4), 8) + bytes(4)
        self.send_message(SIGNAL, body, path="/" + self.name.replace(".", "/"), signature="sa{sv}as",
                          interface="org.freedesktop.DBus.Properties", member="PropertiesChanged")

    def answer_calls(self):
        while prefix := self.reader.read(16):
            _, message_type, _, _, body_size, serial, header_size = struct.unpack("<cBBBIII", prefix)
            content = self.reader.read(header_size + -header_size % 8 + body_size)
            if message_type == METHOD_CALL:
                delay_s, self.delay_s = self.delay_s, 0
                time.sleep(delay_s)
                sender = re.search(rb"\x07\x01s\0....(:[\d.]+)", content, re.DOTALL)[1].decode()
                self.send_message(METHOD_RETURN, self.encoded_variant, reply_serial=serial, destination=sender, signature="v")


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file(PATH, generate_content(PATH, 10_000_000))
        generation = cluster.publish_archive()
        downloader = cluster.spawn_peer()
        socket_path = cluster.directory / "bus"
        os.environ["DBUS_SYSTEM_BUS_ADDRESS"] = f"unix:path={socket_path}"
        config_path = cluster.directory / "bus.conf"
        config_path.write_text(
            f'<busconfig><listen>unix:path={socket_path}</listen><policy context="default"><allow own="*"/>'
            '<allow send_destination="*"/><allow receive_sender="*"/></policy>'
            '<limit name="max_replies_per_connection">3</limit></busconfig>')
        subprocess.Popen(["dbus-daemon", "--nofork", "--config-file", config_path], stderr=subprocess.DEVNULL)
        network_manager = BusService(socket_path, "NetworkManager", encode_variant("u", 1))
        upower = BusService(socket_path, "UPower", encode_variant("b", 0))
        holder = cluster.spawn_peer()
        for peer in holder, downloader:
            peer.wait_for_generation(generation)
        wait_until(lambda: holder.get_status().get("upload_pause_reason") == "metered connection", "uploads are paused")
        holder.fetch_file(PATH)

        is_upower_hung = "--hung-upower" in sys.argv and not IS_CONTROL
        if is_upower_hung:
            upower.delay_s = 3600
        else:
            network_manager.delay_s = 1 if IS_CONTROL else 4
        upower.announce_change()
        time.sleep(25 if is_upower_hung else 10)
        cluster.origin.kill_process()
        PipelinedClient(downloader.http_address, [PATH], 8).read_response()
        status = holder.get_status()
        return bool(status.get("upload_pause_reason")) and status["bytes_uploaded"] == 0, (
            f"on a metered connection: upload_pause_reason {status.get('upload_pause_reason')!r}, "
            f"bytes_uploaded {status['bytes_uploaded']}")


run_check(check_promise)
