#!/usr/bin/env python3
"""`doctor` checks an origin, a tracker and a replica, and names the unit of a stopped one.

Trigger: one tracker of three stops, then a second, then the origin.
Expected: no finding but "ok" at first; then warnings, a failure, and each unit's own restart. The control stops nothing.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def list_problems(node):
    findings = json.loads(node.try_command("doctor", "--json").stdout)
    assert "sharing = off" not in str(findings), findings
    return {(finding["check"], finding["severity"]): finding["fix"] for finding in findings
            if finding["severity"] != "ok" and finding["check"] not in ("disk", "apt")}


def check_promise():
    with start_cluster(replica_count=2, has_mirror=True) as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        origin, (first, second, third) = cluster.origin, cluster.trackers
        steps = [(None, node, set(), "") for node in (origin, first, cluster.replicas[0])]
        if not IS_CONTROL:
            steps += [(first, origin, {("tracker", "warning")}, "start it"),
                      (None, first, {("daemon", "failure")}, "restart pkgswarm-tracker"),
                      (None, third, {("trackers", "warning")}, "start the other trackers"),
                      (second, origin, {("trackers", "failure"), ("tracker", "warning")}, "start the voting trackers"),
                      (origin, origin, {("daemon", "failure")}, "restart pkgswarm-origin")]
        for stopped_node, node, expected, expected_fix in steps:
            if stopped_node:
                stopped_node.stop_process()
            try_wait_until(lambda: set(list_problems(node)) == expected, 20, 0.2)
            problems = list_problems(node)
            if set(problems) != expected or expected_fix not in str(list(problems.values())):
                return False, f"{node.name}: expected {expected} with the fix {expected_fix!r}, actual {problems}"
        return True, f"{len(steps)} diagnoses are as expected"


run_check(check_promise)
