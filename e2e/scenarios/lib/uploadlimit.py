"""A holder with a monthly upload limit, and downloads that exhaust it."""

import time

from lib.archive import generate_content
from lib.check import wait_until
from lib.cluster import Cluster
from lib.httpclient import PipelinedClient

PATH = "pool/main/example_1_amd64.deb"
UPLOAD_LIMIT, MAX_EXCESS_BYTES = 2_000_000, 3_000_000


class LimitedHolder:
    def __init__(self, cluster: Cluster) -> None:
        cluster.write_file(PATH, generate_content(PATH, 40_000_000))
        self.cluster, self.generation = cluster, cluster.publish_archive()
        self.peer = cluster.spawn_peer("--monthly-upload-limit", str(UPLOAD_LIMIT), "--max-upload-rate", "5MB/s")
        self.peer.wait_for_generation(self.generation)
        self.peer.fetch_file(PATH)

    def follow_new_generation(self) -> None:
        self.cluster.write_file("pool/main/other_1_amd64.deb", b"other")
        self.generation = self.cluster.publish_archive()
        self.peer.wait_for_generation(self.generation)

    def exhaust_limit(self, extra_duration_s: float) -> None:
        """Downloads PATH from the holder alone, until extra_duration_s after it reports its pause."""
        downloader = self.cluster.spawn_peer()
        downloader.wait_for_generation(self.generation)
        self.cluster.origin.kill_process()
        client = PipelinedClient(downloader.http_address, [PATH])
        wait_until(lambda: self.peer.get_status().get("upload_pause_reason"), "the holder has reached its limit", 30)
        time.sleep(extra_duration_s)
        client.close()
        downloader.kill_process()
        self.cluster.origin.spawn_process()

    def check_limit(self) -> tuple[bool, str]:
        status = self.peer.get_status()
        return status["monthly_upload_bytes"] <= UPLOAD_LIMIT + MAX_EXCESS_BYTES, (
            f"monthly_upload_bytes: limit {UPLOAD_LIMIT}, actual {status['monthly_upload_bytes']}; "
            f"upload_pause_reason: {status.get('upload_pause_reason')}")
