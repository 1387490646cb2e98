#!/usr/bin/env python3
"""`doctor` names a fix for each finding (MON9, MON10).

Trigger: the origin is restored from a backup that precedes a key rotation. All trackers run.
Expected: `doctor` names the revoked key, as `publish` does, and does not advise starting the trackers. The control restores a later backup.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import format_output


def check_promise():
    with start_cluster() as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        backup = cluster.back_up_origin()
        cluster.origin.stop_process()
        cluster.rotate_key().check_returncode()
        cluster.origin.start_process()
        cluster.publish_archive()
        cluster.restore_origin(cluster.back_up_origin() if IS_CONTROL else backup)
        result = cluster.try_publish()
        findings = json.loads(cluster.origin.try_command("doctor", "--json").stdout)
        failures = [f"{finding['message']}: {finding['fix']}" for finding in findings if finding["severity"] == "failure"]
        holds = any("rotate-key" in failure for failure in failures) if result.returncode else not failures
        return holds, f"publish: {format_output(result, 110)}; failures of doctor: {failures}"


run_check(check_promise)
