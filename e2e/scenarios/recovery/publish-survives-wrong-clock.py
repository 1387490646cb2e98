#!/usr/bin/env python3
"""A wrong clock neither blocks publishing after its correction, nor lowers or exhausts the numbers.

Trigger: one publish follows a joint restart while the origin's clock is 10 years ahead. With --all-clocks the trackers'
clocks are ahead too. The clocks are corrected, and the servers are later restored while the newest head is unreachable.
With --behind the origin's clock is instead a day behind after that restore. With --one-voter two clocks disagree, so a
publish may be refused until the correction.
Expected: the publish after the restore has new piece numbers. Unless all clocks were wrong, it is above the lost one,
and no publish warns of the clock.
The control changes no clock.
"""
# variants: --all-clocks --behind --one-voter
from lib import IS_CONTROL
import json
import sys
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import create_cluster
from lib.process import format_output

DAY_S = 86_400


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, tracker_count=1 if "--one-voter" in sys.argv else 3)
        servers, results = [*cluster.trackers, cluster.origin], []
        wrong_servers = [] if IS_CONTROL else servers if "--all-clocks" in sys.argv else [cluster.origin]

        def publish_version(offset_s=None):
            for server in wrong_servers if offset_s else []:
                set_clock_offset(server.process, offset_s)
            cluster.write_archive([("hello", str(len(results)), 5000)])
            results.append(cluster.origin.try_command("publish", "--json", cluster.archive_directory))

        publish_version()
        for server in servers:
            server.stop_process()
        cluster.start_servers()
        publish_version(None if "--behind" in sys.argv else 3650 * DAY_S)
        if "--one-voter" in sys.argv and "clocks" in results[-1].stderr:
            results.pop()
        backups = cluster.back_up_servers()
        publish_version()
        cluster.restore_servers(backups)
        publish_version(-DAY_S if "--behind" in sys.argv else None)
        for result in results:
            if result.returncode:
                return False, f"a publish was refused: {format_output(result)}"
        publishes = [json.loads(result.stdout) for result in results]
        numbers = [(publish["generation"], publish["next_piece_number"]) for publish in publishes]
        warnings = [warning for publish in publishes for warning in publish.get("warnings", []) if "clock" in warning]
        if "--all-clocks" in sys.argv and not IS_CONTROL:
            # Numbers that are ahead of every clock advance by a random step, which separates them but does not order them.
            holds = numbers[-1][0] > numbers[-3][0] and abs(numbers[-1][1] - numbers[-2][1]) > publishes[-1]["added_piece_count"]
        else:
            holds = all(later > earlier for earlier, later in zip(numbers[-2], numbers[-1])) and not warnings
        return holds, f"(generation, next piece number) of each publish: {numbers}; {len(warnings)} warnings of the clock"


run_check(check_promise)
