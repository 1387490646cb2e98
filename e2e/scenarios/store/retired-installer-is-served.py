#!/usr/bin/env python3
"""C8, B14 (known bug JA20): a peer answers a retired path that the origin answers.

Trigger: a publish removes an installer image outside dists/ and pool/, which the peer has stored.
Expected: the peer and the origin give the same status.
--control keeps the image in the archive.
"""
# expected-failure: status codes:

from lib import IS_CONTROL

import urllib.error

from lib.client import run_check, start_site
from lib.cluster import HTTP_CLIENT

IMAGE_PATH = "images/installer-20260101.iso"


def get_status_code(base_url):
    try:
        return HTTP_CLIENT.open(f"{base_url}/{IMAGE_PATH}", timeout=25).status
    except urllib.error.HTTPError as error:
        return error.code


def check_promise():
    with start_site() as site:
        site.archive.write_file(IMAGE_PATH, b"image")
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        peer.fetch_file(IMAGE_PATH)
        if not IS_CONTROL:
            (site.archive.directory / IMAGE_PATH).unlink()
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)]))
        codes = {"origin": get_status_code(f"http://{site.cluster.origin.arguments[1]}"),
                 "peer": get_status_code(f"http://{peer.http_address}"), "mirror": get_status_code(site.mirror.url)}
        return codes["origin"] != codes["peer"], f"status codes: {codes}"


run_check(check_promise)
