#!/usr/bin/env python3
"""A retired package stays available. A retired mutable path gets 404 as on a mirror, so that no generations mix.

Trigger: a publish removes a package and an installer image outside dists/ and pool/. The peer has stored both.
Expected: the peer serves the package, and answers the image's path as the mirror does. The control keeps the image.
"""

from lib import IS_CONTROL

import urllib.error

from lib.check import run_check
from lib.httpclient import HTTP_CLIENT
from lib.site import start_site

IMAGE_PATH = "images/installer-20260101.iso"
PACKAGE_PATH = "pool/removed_1_all.deb"


def get_status_code(base_url):
    try:
        return HTTP_CLIENT.open(f"{base_url}/{IMAGE_PATH}", timeout=25).status
    except urllib.error.HTTPError as error:
        return error.code


def check_promise():
    with start_site() as site:
        site.archive.write_file(IMAGE_PATH, b"image")
        site.archive.write_file(PACKAGE_PATH, b"package")
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        peer.fetch_file(IMAGE_PATH)
        package = peer.fetch_file(PACKAGE_PATH)
        (site.archive.directory / PACKAGE_PATH).unlink()
        if not IS_CONTROL:
            (site.archive.directory / IMAGE_PATH).unlink()
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)]))
        codes = [get_status_code(base_url) for base_url in (f"http://{peer.http_address}", site.mirror.url)]
        is_package_served = peer.fetch_file(PACKAGE_PATH) == package
        return codes == [200 if IS_CONTROL else 404] * 2 and is_package_served, (
            f"status codes of the peer and the mirror: {codes}; the package is served: {is_package_served}")


run_check(check_promise)
