"""The operator's steps when the origin's archive directory lacks the committed head."""

from lib.cluster import Cluster
from lib.node import Node
from lib.process import CommandResult


def check_reported_withdrawal(origin: Node, result: CommandResult, path: str) -> None:
    """Asserts that result, of a `withdraw` of path, is a failure that names the setting, and has taken effect."""
    assert result.returncode == 1 and "archive-directory" in result.stderr, f"exit {result.returncode}: {result.stderr}"
    assert origin.fetch_response(path)[0] == 404, f"the origin serves {path} after its withdrawal"


def withdraw_and_follow_advice(cluster: Cluster, path: str) -> CommandResult:
    """Withdraws path. After a failure, restarts the origin with the setting and repeats it. Returns the last result."""
    result = cluster.origin.try_command("withdraw", path)
    if result.returncode:
        check_reported_withdrawal(cluster.origin, result, path)
        cluster.origin.stop_process()
        cluster.origin.start_process("--archive-directory", cluster.archive_directory)
        result = cluster.origin.try_command("withdraw", path)
    result.check_returncode()
    return result
