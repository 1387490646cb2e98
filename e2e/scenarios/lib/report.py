"""The origin's account of the swarm."""

import json
from collections.abc import Mapping
from typing import Any

from lib.check import try_wait_until
from lib.cluster import Cluster

# A finished download is in the report within this time.
REPORT_TIMEOUT_S = 20


def get_report(cluster: Cluster, *arguments: object) -> dict[str, Any]:
    return json.loads(cluster.origin.run_command("report", "--json", *arguments))


def compare_report(cluster: Cluster, expected: Mapping[str, object], timeout_s: float = REPORT_TIMEOUT_S) -> tuple[bool, str]:
    """Waits until the report has the fields of expected. Returns whether it does, and the observation."""
    actual: dict[str, object] = {}

    def has_expected_fields() -> bool:
        report = get_report(cluster)
        actual.update({field: report.get(field) for field in expected})
        return actual == expected

    return try_wait_until(has_expected_fields, timeout_s, 0.3), f"report: expected {dict(expected)}, actual {actual}"
