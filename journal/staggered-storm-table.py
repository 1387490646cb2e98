#!/usr/bin/env python3
"""Prints one column of staggered-storm.md for each JSON report of `pkgswarm-bench staggered-storm`."""

import json
import math
import sys
from typing import Any

EARLY_SECONDS = 30


def format_percentiles(values: list[float]) -> str:
    ordered = sorted(values)
    return "; ".join(f"{ordered[math.ceil(len(ordered) * share) - 1]:.1f}" for share in (0.5, 0.9, 1))


def describe_run(report: dict[str, Any]) -> dict[str, str]:
    jobs = report["upgrades"]
    early = [job for job in jobs if job["start_seconds"] < EARLY_SECONDS]
    later = [job for job in jobs if job["start_seconds"] >= EARLY_SECONDS]
    late = [job for job in jobs if job["wait_seconds"] > 1.25 * job["own_bound_seconds"] + 3]
    very_late = [job for job in jobs if job["wait_seconds"] > 2 * job["own_bound_seconds"] + 5]
    worst = max(jobs, key=lambda job: job["wait_seconds"] - job["own_bound_seconds"])
    intervals = [interval for interval in report["intervals"] if interval["end_seconds"] < EARLY_SECONDS / 2 + 0.5]

    def sum_field(group: list[dict[str, Any]], name: str) -> float:
        return sum(job[name] for job in group)

    def format_excess(group: list[dict[str, Any]]) -> str:
        return format_percentiles([job["wait_seconds"] - job["own_bound_seconds"] for job in group] or [0])

    def format_utilization(link_name: str) -> str:
        link_index = report["link_names"].index(link_name)
        return f"{sum(interval['uplink_utilizations'][link_index] for interval in intervals) / len(intervals):.0%}"

    wait = sum_field(early, "wait_seconds")
    shares = [sum_field(early, name) / wait for name in ("own_bound_seconds", "refresh_seconds")]
    reported, servers = report["groups"][0]["reported"], report["server_bytes"]
    return {
        "Sum of the waits; of the bounds (the limit), s": (
            f"{sum_field(jobs, 'wait_seconds'):.0f}; {sum_field(jobs, 'own_bound_seconds'):.0f}"
        ),
        "Jobs above 1.25 x + 3 s; of those, early ones": f"{len(late)}; {sum(job in early for job in late)}",
        "Jobs above 2 x + 5 s": str(len(very_late)),
        "The worst job's wait; its bound, s": f"{worst['wait_seconds']:.1f}; {worst['own_bound_seconds']:.1f}",
        "Indexes refreshed, s: 50%; 90%; last": format_percentiles([job["refresh_seconds"] for job in jobs]),
        "First file delivered": format_percentiles([job["first_file_seconds"] for job in jobs]),
        "All files delivered": format_percentiles([job["wait_seconds"] for job in jobs]),
        "That minus the bound, early jobs": format_excess(early),
        "The same, later jobs": format_excess(later),
        "Early jobs' time: own downlink; indexes; others": "; ".join(
            f"{share:.0%}" for share in [*shares, 1 - sum(shares)]
        ),
        "Sending in the first 15 s: origin; 300 Mbit/s peers": (
            f"{format_utilization('origin+trackers')}; {format_utilization('300/1000')}"
        ),
        "Computing: CPU seconds of a peer": f"{report['roles'][0]['cpu_seconds'] / len(report['machines']):.1f}",
        "MB: origin; all servers; relayed": (
            f"{servers['origin'] / 1e6:.0f}; {servers['total'] / 1e6:.0f}; {reported['bytes_relayed'] / 1e6:.0f}"
        ),
        "Host CPU: mean; peak": f"{report['mean_host_cpu']:.0%}; {report['peak_host_cpu']:.0%}",
    }


def main() -> None:
    columns = []
    for path in sys.argv[1:]:
        with open(path, encoding="utf-8") as file:
            columns.append(describe_run(json.load(file)))
    for name in columns[0]:
        print(f"| {name} | " + " | ".join(column[name] for column in columns) + " |")


if __name__ == "__main__":
    main()
