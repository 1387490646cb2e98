#!/usr/bin/env python3
"""`serve` publishes only a complete, signed, current release of the requested suite.

Trigger: the upstream's suite is in turn down, older, expired, another suite, signed by another key, without a package,
with a corrupt one, and with new bytes at a published path. Meanwhile a second suite has a release.
Expected: each is reported, the published release stays, the second suite advances, and the next good release is
published. The control has only good releases.
"""
from lib import IS_CONTROL

import email.utils
import shutil
import time

from lib.archive import SigningKey
from lib.check import run_check
from lib.cluster import create_cluster
from lib.httpclient import fetch_url
from lib.network import allocate_address
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        metrics_address = allocate_address()
        site = UpstreamSite(cluster, "--suite", "updates", "--metrics-listen", metrics_address)
        archive, served_directory = site.archive, cluster.directory / "served0"

        def serve_archive(change_copy=lambda directory: None):
            nonlocal served_directory
            served_directory = served_directory.with_name(served_directory.name + "0")
            shutil.copytree(archive.directory, served_directory)
            change_copy(served_directory)
            site.upstream.directory = served_directory

        def serve_release(release):
            serve_archive(lambda directory: (directory / "dists/stable/InRelease").write_bytes(release))

        def serve_suite(packages, change_copy=lambda directory: None, **options):
            archive.write_suite(packages, **options)
            serve_archive(change_copy)

        archive.write_suite([("hello", "1", 5000)])
        older_release = site.read_release()
        archive.write_suite([("hello", "2", 5000)])
        serve_suite([("fix", "1", 5000)], suite="updates")
        site.serve.start_process()
        site.wait_for_release()
        site.wait_for_release("updates")
        published_release, next_path = site.read_release(), "pool/main/hello_3_amd64.deb"
        (cluster.directory / "other").mkdir()
        other_key = SigningKey(cluster.directory / "other")

        def replace_published_package():
            (archive.directory / "pool/main/hello_2_amd64.deb").unlink()
            serve_suite([("hello", "2", 9000)])

        faults = {
            "HTTP status 503": lambda: setattr(site.upstream, "intercept", lambda handler: handler.send_content(503, b"")),
            "older than the published": lambda: serve_release(older_release),
            "has passed": lambda: serve_suite([("hello", "3", 5000)], fields=f"Valid-Until: {email.utils.formatdate(time.time() - 60, usegmt=True)}\n"),
            "another suite": lambda: serve_release(site.read_release("updates")),
            "no valid signature": lambda: serve_suite([("hello", "3", 5000)], other_key.sign_suite),
            "may be synchronizing": lambda: serve_suite([("hello", "3", 5000)], lambda directory: (directory / next_path).unlink()),
            "listed size and hash": lambda: serve_suite([("hello", "3", 5000)], lambda directory: (directory / next_path).write_bytes(b"x")),
            "give it a new version": replace_published_package,
        }
        for message, apply_fault in {} if IS_CONTROL else faults.items():
            apply_fault()
            try:
                site.wait_for_error(message)
            except TimeoutError:
                return False, f"errors: expected {message!r}, actual {site.get_status()['errors']}"
            site.upstream.intercept = lambda handler: False
            if not site.is_published(published_release):
                return False, f"the published release changed after the fault {message!r}"
        serve_suite([("fix", "2", 5000)], suite="updates")
        site.wait_for_release("updates")
        is_kept, findings = site.is_published(published_release), site.serve.try_command("doctor").stdout
        has_alert = b"\npkgswarm_origin_upstream_errors 1\n" in fetch_url(f"http://{metrics_address}/-/metrics")[1]
        serve_suite([("hello", "3", 5000)])
        site.wait_for_release()
        holds = is_kept and (IS_CONTROL or has_alert and "give it a new version" in findings)
        return holds, f"release kept beside the second suite's: {is_kept}; metric: {has_alert}; doctor: {findings.splitlines()[:1]}"


run_check(check_promise)
