#!/usr/bin/env python3
"""After an operator's commands, `serve` still publishes the upstream's files, and a healthy swarm has no warning.

Trigger: `publish` of another directory. With --undo, a withdrawal is undone after a release has omitted its file.
With --readded-suite, a suite is deselected, and selected again while the upstream lacks it.
Expected: the upstream's release is published, its package is live, and the health is ok, except for the missing
suite. The control runs none of these commands.
"""
# variants: --undo --readded-suite
from lib import IS_CONTROL

import sys

from lib.archive import compute_hash, write_suite
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.report import get_report
from lib.upstream import UpstreamSite

PATH = "pool/main/hello_1_amd64.deb"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        serve, expected_health = site.serve, "ok"
        site.archive.write_suite([("hello", "1", 5000)])
        site.archive.write_suite([("fix", "1", 5000)], suite="updates")
        serve.start_process("--suite", "updates")
        site.wait_for_release()
        site.wait_for_release("updates")
        if IS_CONTROL:
            pass
        elif "--undo" in sys.argv:
            serve.run_command("withdraw", PATH)
            site.archive.write_suite([("hello", "1", 5000)])
            site.wait_for_release()
            serve.run_command("withdraw", "--undo", PATH)
        elif "--readded-suite" in sys.argv:
            release_object = serve.state_directory / "upstream/objects" / compute_hash(site.read_release("updates"))
            serve.restart_process()
            wait_until(lambda: not release_object.exists(), "the deselected suite leaves the copy", 60)
            site.upstream.intercept = lambda handler: handler.archive_path.startswith("dists/updates/") and handler.send_content(503, b"")
            site.archive.write_suite([("hello", "1", 5000)])
            serve.kill_process()
            serve.start_process("--suite", "updates")
            expected_health = "failure"
        else:
            write_suite(cluster.directory / "other", [("hello", "9", 100)], suite="other")
            serve.try_command("publish", cluster.directory / "other")

        def observe_swarm():
            report = get_report(cluster, "--package", "hello")
            return site.is_published(site.read_release()), [version["version"] for version in report["versions"] if version["live"]], report["health"]

        expected = (True, ["1"], expected_health)
        return (try_wait_until(lambda: observe_swarm() == expected, 30, 0.2),
                f"release is published, live versions, health: expected {expected}, actual {observe_swarm()}; {site.get_status()['errors']}")


run_check(check_promise)
