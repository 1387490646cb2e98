"""The exit code of a script, and waiting for conditions."""

import os
import sys
import time
import traceback
from collections.abc import Callable
from typing import NoReturn, TypeVar

T = TypeVar("T")


def run_check(check_promise: Callable[[], tuple[object, str]]) -> NoReturn:
    """check_promise returns whether the promise holds, and its observation. Exits 0 if so, 1 if not, and 2 if it raises."""
    try:
        holds, observation = check_promise()
        exit_code = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        exit_code, observation = 2, f"set-up failed: {error!r}"
    print(observation)
    sys.stdout.flush()
    os._exit(exit_code)  # A thread may still wait for a response that never arrives.


def wait_until(predicate: Callable[[], T], description: str, timeout_s: float = 15) -> T:
    """Returns the first true result of predicate, or raises TimeoutError. RuntimeError and OSError count as false."""
    deadline, last_error = time.monotonic() + timeout_s, None
    while time.monotonic() < deadline:
        try:
            if result := predicate():
                return result
        except (RuntimeError, OSError) as error:
            last_error = error
        time.sleep(0.05)
    raise TimeoutError(f"{description}: not true after {timeout_s} s ({last_error})")


def try_wait_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0) -> bool:
    """Returns whether predicate is true within timeout_s. interval_s is an extra delay after each false result."""
    def poll_predicate() -> bool:
        if predicate():
            return True
        time.sleep(interval_s)
        return False

    try:
        return wait_until(poll_predicate, "predicate", timeout_s)
    except TimeoutError:
        return False
