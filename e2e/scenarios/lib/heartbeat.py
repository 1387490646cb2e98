"""The program behind lib.stalls. It measures from one line of its input to the next, and then prints the longest total delay.

It is a separate process because its pinned threads would hold a script's interpreter lock while their processors are busy.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

HEARTBEAT_INTERVAL_S, MIN_DELAY_S = 0.02, 0.01


def measure_delay(processor_index: int, has_ended: threading.Event) -> float:
    os.sched_setaffinity(0, {processor_index})
    total_delay_s = 0.0
    while not has_ended.is_set():
        deadline = time.monotonic() + HEARTBEAT_INTERVAL_S
        time.sleep(HEARTBEAT_INTERVAL_S)
        if (delay_s := time.monotonic() - deadline) >= MIN_DELAY_S:
            total_delay_s += delay_s
    return total_delay_s


def main() -> None:
    processor_indexes = os.sched_getaffinity(0)
    with ThreadPoolExecutor(len(processor_indexes)) as executor:
        while sys.stdin.readline():
            has_ended = threading.Event()
            delays = [executor.submit(measure_delay, index, has_ended) for index in processor_indexes]
            print("started", flush=True)
            sys.stdin.readline()
            has_ended.set()
            print(max(delay.result() for delay in delays), flush=True)


if __name__ == "__main__":
    main()
