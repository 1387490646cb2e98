#!/usr/bin/env python3
"""The example alerts judge each swarm by itself.

Trigger: Prometheus scrapes two swarms in two jobs. One has higher generations, and the other has not published for two days.
Expected: no tracker counts as behind, and only the second swarm lacks a recent publish. The control has only the second swarm.
"""
from lib import IS_CONTROL

import json
import subprocess
import tempfile
from pathlib import Path

from lib.check import run_check
from lib.process import format_output

ALERTS_PATH = Path(__file__).resolve().parents[3] / "packaging/prometheus/alerts.yml"
# The generation and the head's time of each job. The test's clock starts at 0.
SWARMS = {"pkgswarm-idle": (5, -2 * 86400), **({} if IS_CONTROL else {"pkgswarm-busy": (9000, 0)})}


def check_promise():
    series = [{"series": f'pkgswarm_tracker_{name}{{job="{job}",instance="{job}"}}', "values": f"{value}+0x20"}
              for job, values in SWARMS.items() for name, value in zip(("generation", "head_timestamp_seconds"), values)]
    query = {"expr": "count by (alertname, job) (ALERTS)", "eval_time": "10m",
             "exp_samples": [{"labels": '{alertname="PkgswarmNoRecentPublish",job="pkgswarm-idle"}', "value": 1}]}
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"rule_files": [str(ALERTS_PATH)], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}]}, file)
        file.flush()
        result = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
    return result.returncode == 0, format_output(result)


run_check(check_promise)
