"""Measures the scheduling latency of the host, so that a failed attempt is repeated only after a stall."""

import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

MIN_STALL_S, MAX_ATTEMPT_COUNT = 0.1, 6
CONFIRMATION_TIMEOUT_S = 0.7
# It starts with the script, so that a measurement does not wait for an interpreter. -I keeps lib/ out of its module path.
HEARTBEAT_PROCESS = subprocess.Popen([sys.executable, "-I", Path(__file__).with_name("heartbeat.py")],
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def toggle_measurement() -> bytes:
    assert HEARTBEAT_PROCESS.stdin and HEARTBEAT_PROCESS.stdout
    HEARTBEAT_PROCESS.stdin.write(b"\n")
    return HEARTBEAT_PROCESS.stdout.readline()


class StallMonitor:
    """Sets has_stalled if the timers of one processor expire MIN_STALL_S late in total. Delays below 10 ms do not count."""

    def __enter__(self) -> Self:
        toggle_measurement()
        self.start_time = time.monotonic()
        return self

    def __exit__(self, *exception: object) -> None:
        duration_s = time.monotonic() - self.start_time
        self.has_stalled = float(toggle_measurement()) >= MIN_STALL_S
        self.may_have_failed_confirmation = self.has_stalled and duration_s >= CONFIRMATION_TIMEOUT_S


def repeat_after_stall(run_attempt: Callable[[], tuple[object, str, bool]]) -> tuple[object, str]:
    """run_attempt returns (holds, observation, has_stalled). Returns the first two values of the last attempt."""
    for _ in range(MAX_ATTEMPT_COUNT):
        holds, observation, has_stalled = run_attempt()
        if holds or not has_stalled:
            break
        print(f"the host stalled during this attempt: {observation}")
    return holds, observation
