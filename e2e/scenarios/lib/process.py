"""Commands and threads."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

CommandResult = subprocess.CompletedProcess[str]


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments[:2]} exited {result.returncode}: {' '.join(result.stderr.split())[-140:]}")
    return result.stdout


def format_output(result: CommandResult, max_length: int = 330) -> str:
    return f"exit {result.returncode}: {' '.join((result.stderr or result.stdout or '').split())[:max_length]}"


def list_thread_states(process_id: int) -> list[str]:
    """Returns the state letters of proc_pid_stat(5). T is a stop by a signal, and t one under a tracer."""
    states = []
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.append(path.read_text().rpartition(")")[2].split()[0])
    return states


def pause_process(process: subprocess.Popen[bytes], timeout_s: float = 60) -> None:
    """Sends SIGSTOP, and returns once it has taken effect. All threads keep running until one has dequeued the signal."""
    process.send_signal(signal.SIGSTOP)
    deadline = time.monotonic() + timeout_s
    while process.poll() is None and not {"T", "t"} & set(list_thread_states(process.pid)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"process {process.pid} has not stopped after {timeout_s} s")
        time.sleep(0.001)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def list_group_processes(group_id: int, program: str) -> list[int]:
    """Returns the processes of the process group whose whole command line is program."""
    process_ids = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(directory.name)) == group_id and (directory / "cmdline").read_bytes() == f"{program}\0".encode():
                process_ids.append(int(directory.name))
    return process_ids
