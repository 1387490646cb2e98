"""Commands and threads."""

import subprocess
import threading
from collections.abc import Callable
from typing import Any

CommandResult = subprocess.CompletedProcess[str]


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments[:2]} exited {result.returncode}: {' '.join(result.stderr.split())[-140:]}")
    return result.stdout


def format_output(result: CommandResult, max_length: int = 330) -> str:
    return f"exit {result.returncode}: {' '.join((result.stderr or result.stdout or '').split())[:max_length]}"


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
