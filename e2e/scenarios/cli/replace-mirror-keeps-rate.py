#!/usr/bin/env python3
"""A mirror's signed rate limits it, and replace-mirror keeps the rate.

Trigger: the new URL of replace-mirror is already listed, with a rate of its own.
Expected: that mirror still has its rate. The control replaces the old mirror with an unlisted URL.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, old_url = cluster.origin, cluster.mirror.url
        listed_url = f"{old_url}/listed"
        origin.run_command("roster", "add-mirror", "--rate", "1MB/s", listed_url)
        expected_rates = origin.get_roster()["mirror-rates"]
        result = origin.try_command("roster", "replace-mirror", old_url, f"{old_url}/new" if IS_CONTROL else listed_url)
        assert result.returncode == 0 or not IS_CONTROL and "remove-mirror" in result.stderr, result.stderr
        rates = origin.get_roster().get("mirror-rates", {})
        return rates == expected_rates, f"replace-mirror exited {result.returncode}; the rates {expected_rates} are now {rates}"


run_check(check_promise)
