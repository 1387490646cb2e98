"""One node of the BitTorrent baseline.

Reads one JSON request per line from standard input, calls the Node method that
its "method" field names with the other fields, and prints a line when it returns.
"""

import json
import os
import sys
import time
from typing import Any

import libtorrent  # type: ignore[import]

PIECE_SIZE = 256 * 1024
DEFAULT_PRIORITY = 4
POLL_INTERVAL_SECONDS = 0.1

TUNED_SETTINGS: dict[str, bool | int | str] = {
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "unchoke_interval": 2,
    "optimistic_unchoke_interval": 4,
    "min_announce_interval": 10,
    "min_reconnect_time": 5,
    "peer_connect_timeout": 5,
    "close_redundant_connections": False,
}


class Node:
    """A libtorrent session with at most one torrent."""

    def __init__(self, listen_address: str) -> None:
        settings: dict[str, Any] = {**TUNED_SETTINGS, "listen_interfaces": listen_address}
        self.session = libtorrent.session(settings)
        self.handle: Any = None

    def create_torrent(self, torrent_path: str, directory: str, tracker_url: str) -> None:
        """Write a torrent of directory/pool in which every file starts at a piece boundary."""
        files = libtorrent.file_storage()
        libtorrent.add_files(files, os.path.join(directory, "pool"))
        flags = libtorrent.create_torrent.v1_only | libtorrent.create_torrent.canonical_files
        torrent = libtorrent.create_torrent(files, PIECE_SIZE, flags)
        torrent.add_tracker(tracker_url)
        libtorrent.set_piece_hashes(torrent, directory)
        with open(torrent_path, "wb") as output:
            output.write(libtorrent.bencode(torrent.generate()))

    def load_torrent(
        self, torrent_path: str, directory: str, stored_paths: list[str], requested_paths: list[str]
    ) -> None:
        """Replace the torrent with a paused one that has stored_paths and selects requested_paths."""
        if self.handle is not None:
            self.session.remove_torrent(self.handle)
        info = libtorrent.torrent_info(torrent_path)
        files = info.files()
        stored, selected = set(stored_paths), set(stored_paths + requested_paths)
        paths = [files.file_path(file_index) for file_index in range(files.num_files())]
        have_pieces = [False] * info.num_pieces()
        for file_index, path in enumerate(paths):
            if path in stored:
                start = files.file_offset(file_index)
                for offset in range(start, start + files.file_size(file_index), PIECE_SIZE):
                    have_pieces[offset // PIECE_SIZE] = True
        parameters = libtorrent.add_torrent_params()
        parameters.ti = info
        parameters.save_path = directory
        parameters.have_pieces = have_pieces
        parameters.file_priorities = [DEFAULT_PRIORITY if path in selected else 0 for path in paths]
        parameters.flags = libtorrent.torrent_flags.paused | libtorrent.torrent_flags.upload_mode
        self.handle = self.session.add_torrent(parameters)
        while self.get_status().num_pieces < sum(have_pieces):
            time.sleep(POLL_INTERVAL_SECONDS)

    def join_swarm(self) -> None:
        """Announce, connect and upload, without downloading."""
        self.handle.resume()

    def download_files(self) -> None:
        """Download the selected files and return when all are complete."""
        self.handle.unset_flags(libtorrent.torrent_flags.upload_mode)
        self.handle.resume()
        while not self.get_status().is_finished:
            time.sleep(POLL_INTERVAL_SECONDS)

    def get_status(self) -> Any:
        """Return the torrent's status, or raise RuntimeError if the torrent has failed."""
        status = self.handle.status(0)
        if status.errc.value():
            raise RuntimeError(f"torrent error: {status.errc.message()}")
        return status


def serve_requests(listen_address: str) -> None:
    """Answer requests until standard input is closed."""
    node = Node(listen_address)
    for line in sys.stdin:
        request = json.loads(line)
        getattr(node, request.pop("method"))(**request)
        print("done", flush=True)


if __name__ == "__main__":
    serve_requests(sys.argv[1])
