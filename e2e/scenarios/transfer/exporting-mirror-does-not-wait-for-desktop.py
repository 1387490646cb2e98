#!/usr/bin/env python3
"""An exporting mirror does not wait for a desktop's uplink beside an idle origin.

Trigger: a desktop (10 Mbit/s down, 2 Mbit/s up) starts to download six new packages of 4 MB just before the mirror does.
Expected: the desktop sends the mirror at most a twentieth of them. In the control, the desktop does not upload.
"""

from lib import IS_CONTROL

import signal

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster

PATHS, FILE_SIZE = [f"pool/main/example{index}_2_amd64.deb" for index in range(6)], 4_000_000
MAX_DESKTOP_BYTES = len(PATHS) * FILE_SIZE // 20


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/main/example0_1_amd64.deb", b"earlier version")
        generation, exporter = cluster.publish_archive(), cluster.start_exporter()
        desktop = cluster.start_peer("--prefetch", "all", "--max-download-rate", "1250kB", "--max-upload-rate", "250kB",
                                     *(["--sharing", "off"] if IS_CONTROL else []))
        exporter.wait_for_export(generation)
        desktop.wait_for_generation(generation)
        for path in PATHS:
            cluster.write_file(path, generate_content(path, FILE_SIZE))
        exporter.pause_process()
        generation = cluster.publish_archive()
        wait_until(lambda: desktop.count_downloaded_bytes() > 200_000, "the desktop downloads")
        exporter.process.send_signal(signal.SIGCONT)
        exporter.wait_for_export(generation, 150)
        desktop_bytes = desktop.get_status()["bytes_uploaded"]
        return desktop_bytes <= MAX_DESKTOP_BYTES, f"the desktop's uploads: expected at most {MAX_DESKTOP_BYTES} bytes, actual {desktop_bytes}"


run_check(check_promise)
