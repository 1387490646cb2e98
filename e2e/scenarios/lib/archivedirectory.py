"""The operator's steps when the origin's archive directory lacks the committed head."""


def check_reported_withdrawal(origin, result, path):
    """Asserts that result, of a `withdraw` of path, is a failure that names the setting, and has taken effect."""
    assert result.returncode == 1 and "archive-directory" in result.stderr, f"exit {result.returncode}: {result.stderr}"
    assert origin.fetch_file(path)[0] == 404, f"the origin serves {path} after its withdrawal"


def withdraw_and_follow_advice(swarm, path):
    """Withdraws path. After a failure, restarts the origin with the setting and repeats it. Returns the last result."""
    result = swarm.origin.try_command("withdraw", path)
    if result.returncode:
        check_reported_withdrawal(swarm.origin, result, path)
        swarm.origin.stop_process()
        swarm.origin.start_process("--archive-directory", swarm.archive_directory)
        result = swarm.origin.try_command("withdraw", path)
    result.check_returncode()
    return result
