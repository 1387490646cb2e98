"""Requests to a replica's own address, and the copies that the origin counts."""

import http.client
import urllib.parse
from collections.abc import Callable, Mapping

from lib.cluster import Cluster
from lib.httpclient import fetch_url
from lib.mirror import MirrorHandler
from lib.node import Node


def wait_for_copies(cluster: Cluster, copy_count: int) -> None:
    cluster.origin.wait_for_status("copy_count", copy_count, 60)


def publish_version(cluster: Cluster, version: int, size: int = 50_000) -> dict[str, bytes]:
    """Publishes a suite that has only that version of hello. Returns the package's content by its path."""
    cluster.publish_suite([("hello", str(version), size)], synchronizes_mirror=False)
    path = f"pool/hello_{version}_all.deb"
    return {path: (cluster.archive_directory / path).read_bytes()}


def list_unserved_paths(server: Node, files: Mapping[str, bytes]) -> list[str]:
    """Returns those of files that the origin or a replica does not serve on its roster address."""
    return [path for path, content in files.items() if fetch_url(f"http://{server.address}/{path}") != (200, content)]


def list_unstored_paths(server: Node, files: Mapping[str, bytes]) -> list[str]:
    """Returns those of files that are not intact on the disk of server, which need not run."""
    return [path for path, content in files.items()
            if not server.format_blob_path(content).is_file() or server.format_blob_path(content).read_bytes() != content]


def create_proxy_handler(server: Node) -> Callable[[MirrorHandler], bool]:
    """Returns the intercept function that makes a Mirror a reverse proxy of server."""
    def forward_request(handler: MirrorHandler) -> bool:
        connection = http.client.HTTPConnection(server.address, timeout=30)
        connection.request("GET", urllib.parse.urlsplit(handler.path).path)
        response = connection.getresponse()
        return handler.send_content(response.status, response.read())

    return forward_request
