"""Measures the scheduling latency of the host, so that a failed attempt is repeated only after a stall."""

import os
import threading
import time
from collections.abc import Callable
from typing import Self

from lib.node import Node

HEARTBEAT_INTERVAL_S, MIN_STALL_S = 0.02, 0.1
MAX_ATTEMPT_COUNT = 6


class StallMonitor:
    """Sets has_stalled if the timers of one processor expire MIN_STALL_S late in total. Delays below 10 ms do not count."""

    def __enter__(self) -> Self:
        self.has_stalled, self.is_running = False, True
        self.threads = [threading.Thread(target=self.watch_processor, args=[index]) for index in os.sched_getaffinity(0)]
        for thread in self.threads:
            thread.start()
        return self

    def watch_processor(self, processor_index: int) -> None:
        os.sched_setaffinity(0, {processor_index})
        total_delay_s = 0.0
        while self.is_running:
            deadline = time.monotonic() + HEARTBEAT_INTERVAL_S
            time.sleep(HEARTBEAT_INTERVAL_S)
            if (delay_s := time.monotonic() - deadline) >= 0.01:
                total_delay_s += delay_s
        if total_delay_s >= MIN_STALL_S:
            self.has_stalled = True

    def __exit__(self, *exception: object) -> None:
        self.is_running = False
        for thread in self.threads:
            thread.join()


def repeat_after_stall(run_attempt: Callable[[], tuple[object, str, bool]]) -> tuple[object, str]:
    """run_attempt returns (holds, observation, has_stalled). Returns the first two values of the last attempt."""
    for _ in range(MAX_ATTEMPT_COUNT):
        holds, observation, has_stalled = run_attempt()
        if holds or not has_stalled:
            break
        print(f"the host stalled during this attempt: {observation}")
    return holds, observation


def has_query_timed_out(peer: Node) -> bool:
    return "the query for missed withdrawals timed out" in peer.log_path.read_text()
