"""HTTP clients for a gateway, an origin or a mirror."""

import hashlib
import http.client
import socket
import struct
import urllib.error
import urllib.request
from collections.abc import Iterable

from lib.network import split_address

HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_url(url: str, timeout_s: float = 30) -> tuple[int, bytes]:
    """Returns the HTTP status and the body."""
    try:
        with HTTP_CLIENT.open(url, timeout=timeout_s) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def request_url(url: str, timeout_s: float = 110) -> tuple[int, str | None]:
    """Returns the status and the body's SHA256. The status of a failed connection is 0."""
    try:
        return 200, hashlib.sha256(HTTP_CLIENT.open(url, timeout=timeout_s).read()).hexdigest()
    except urllib.error.HTTPError as error:
        return error.code, None
    except (OSError, http.client.HTTPException):
        return 0, None


class PipelinedClient:
    """Sends a GET request for each of paths on one connection, as apt does."""

    def __init__(self, address: str, paths: Iterable[str], timeout_s: float = 130) -> None:
        self.socket = socket.create_connection(split_address(address), timeout_s)
        self.reader = self.socket.makefile("rb")
        self.send_requests(paths)

    def send_requests(self, paths: Iterable[str]) -> None:
        self.socket.sendall(b"".join(f"GET /{path} HTTP/1.1\r\nHost: peer\r\n\r\n".encode() for path in paths))

    def read_response(self) -> tuple[int | None, bytes]:
        """Returns the status code and the body. The status code is None if the connection ends first."""
        try:
            status_line, content_length = self.reader.readline(), 0
            while (line := self.reader.readline()).strip():
                if line.lower().startswith(b"content-length:"):
                    content_length = int(line.split(b":")[1])
            body = self.reader.read(content_length)
        except OSError:
            return None, b""
        return (int(status_line.split()[1]) if status_line and len(body) == content_length else None), body

    def close(self) -> None:
        """Resets the connection. The gateway takes an orderly close of a client other than apt for a half-close."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.reader.close()
        self.socket.close()
