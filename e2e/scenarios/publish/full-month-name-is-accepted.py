#!/usr/bin/env python3
"""P6: publish refuses a Date as older than the published one only if apt would ignore the suite.

Trigger: a suite whose Date has the full name of the month follows one with the abbreviation. apt accepts both.
Expected: publish accepts the suite if apt does. In the control both dates have the abbreviation.
With --sept, the month is "Sept", as British locales abbreviate it.
"""
# variants: --sept
from lib import IS_CONTROL
import sys
from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] copy:{cluster.archive_directory} stable main\n")
        later_date = "Sun, 06 Sept" if "--sept" in sys.argv else "Tue, 06 January"
        for version, date in (("1", "Mon, 05 Jan"), ("22", "Tue, 06 Jan" if IS_CONTROL else later_date)):
            write_suite(cluster.archive_directory, [("hello", version, 5000)], date=f"{date} 2015 12:00:00 UTC")
            result = cluster.origin.try_command("publish", cluster.archive_directory)
            update = apt_root.update_lists()
            assert apt_root.get_candidate("hello") == version and "Date" not in update.stdout, update.stdout
        return result.returncode == 0, f"apt accepts the Date without a warning; publish: {format_output(result)}"


run_check(check_promise)
