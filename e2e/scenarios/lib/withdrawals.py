"""Separates a missing query for withdrawals from one that has timed out on a loaded host."""

MAX_ATTEMPT_COUNT = 3


def has_query_timed_out(peer):
    return "the query for missed withdrawals timed out" in peer.log_path.read_text()


def repeat_after_query_timeout(run_attempt):
    """run_attempt returns (is_broken, observation, has_timed_out). Returns the first two values of the last attempt."""
    for _ in range(MAX_ATTEMPT_COUNT):
        is_broken, observation, has_timed_out = run_attempt()
        if not (is_broken and has_timed_out):
            break
    return is_broken, observation
