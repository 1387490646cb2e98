"""A download for which two programmable mirrors are the only sources."""

from collections.abc import Callable

from lib.archive import generate_content
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror, MirrorHandler
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"


def fetch_from_two_mirrors(intercept: Callable[[MirrorHandler], object], timeout_s: float) -> bool:
    """Returns whether a peer delivers the 6 MB at PATH within timeout_s. intercept is that of both mirrors."""
    mirrors = [Mirror(), Mirror()]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, intercept
        content = cluster.write_file(PATH, generate_content(PATH, 6_000_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        client, responses = PipelinedClient(peer.http_address, [PATH]), []
        start_thread(lambda: responses.append(client.read_response())).join(timeout_s)
        return responses == [(200, content)]
