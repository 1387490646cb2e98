"""A static HTTP or HTTPS server with rate limits and programmable faults."""

import http.server
import os
import re
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lib.process import run_command, start_thread


@dataclass(frozen=True)
class Request:
    arrival_time: float
    method: str
    path: str
    user_agent: str


class MirrorHandler(http.server.BaseHTTPRequestHandler):
    server: "Mirror"
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, format: str, *arguments: Any) -> None:
        pass

    def send_head(self, status: int, content_length: int, headers: Mapping[str, object] = {}) -> None:
        self.send_response(status)
        fields: dict[str, object] = {"Content-Length": content_length, **headers}
        for name, value in fields.items():
            self.send_header(name, str(value))
        self.end_headers()

    def send_content(self, status: int, content: bytes, headers: Mapping[str, object] = {}) -> bool:
        """Returns True, which is the result of an intercept that has answered."""
        self.send_head(status, len(content), headers)
        if self.command == "GET":
            self.write_body(content)
        return True

    def send_file(self, headers: Mapping[str, object] = {}, path: str | None = None) -> bool:
        file_path = Path(self.server.directory or "/nonexistent") / (path or self.archive_path)
        if not file_path.is_file():
            return self.send_content(404, b"", headers)
        with open(file_path, "rb") as file:
            size = os.fstat(file.fileno()).st_size
            match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")) if self.server.supports_range else None
            offset, end_offset = (int(match[1]), min(int(match[2] or size) + 1, size)) if match else (0, size)
            if match:
                headers = {"Content-Range": f"bytes {offset}-{end_offset - 1}/{size}", **headers}
            length = max(end_offset - offset, 0)
            self.send_head(206 if match else 200, length, headers)
            if self.command == "GET":
                file.seek(offset)
                self.write_body(file.read(length))
        return True

    def write_body(self, content: bytes) -> None:
        mirror, remainder = self.server, memoryview(content)
        while chunk := remainder[:mirror.chunk_size]:
            mirror.wait_for_rate_limit(len(chunk))
            if mirror.response_bytes_per_second:
                time.sleep(len(chunk) / mirror.response_bytes_per_second)
            self.wfile.write(chunk)
            remainder = remainder[len(chunk):]

    def do_GET(self) -> None:
        self.archive_path = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).lstrip("/")
        self.server.requests.append(Request(time.monotonic(), self.command, self.archive_path, self.headers.get("User-Agent", "")))
        if not self.server.intercept(self):
            self.send_file()

    do_HEAD = do_GET


class Mirror(http.server.ThreadingHTTPServer):
    """Serves directory. intercept(handler) may answer a request itself and return a true value.

    bytes_per_second limits all connections together, and response_bytes_per_second each response.
    Each attribute may change while the mirror runs.
    """

    request_queue_size = 1024

    def __init__(self, directory: Path | None = None, intercept: Callable[[MirrorHandler], object] = lambda handler: False,
                 host: str = "127.0.0.2", port: int = 0, bytes_per_second: float | None = None, supports_range: bool = True) -> None:
        super().__init__((host, port), MirrorHandler)
        self.directory, self.intercept, self.supports_range = directory, intercept, supports_range
        self.url = f"http://{host}:{self.server_port}"
        self.requests: list[Request] = []
        self.bytes_per_second, self.chunk_size = bytes_per_second, 8192
        self.response_bytes_per_second: float | None = None
        self.sent_bytes, self.next_send_time, self.rate_lock = 0, 0.0, threading.Lock()
        start_thread(self.serve_forever)

    def handle_error(self, request: Any, client_address: Any) -> None:
        pass

    def wait_for_rate_limit(self, byte_count: int) -> None:
        with self.rate_lock:
            self.sent_bytes += byte_count
            if not self.bytes_per_second:
                return
            self.next_send_time = max(self.next_send_time, time.monotonic() - 0.05) + byte_count / self.bytes_per_second
            delay_s = self.next_send_time - time.monotonic()
        time.sleep(max(delay_s, 0))


class TlsMirror(Mirror):
    """Serves directory over https. certificate_path has its self-signed certificate."""

    def __init__(self, directory: Path | None, key_directory: Path, **options: Any) -> None:
        self.certificate_path, key_path = key_directory / "certificate.pem", key_directory / "key.pem"
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key_path, "-out", self.certificate_path,
                    "-subj", "/CN=mirror", "-addext", "subjectAltName=IP:127.0.0.3")
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls_context.load_cert_chain(self.certificate_path, key_path)
        super().__init__(directory, host="127.0.0.3", **options)
        self.url = self.url.replace("http:", "https:")

    def get_request(self) -> tuple[socket.socket, Any]:
        connection, address = self.socket.accept()
        return self.tls_context.wrap_socket(connection, server_side=True), address
