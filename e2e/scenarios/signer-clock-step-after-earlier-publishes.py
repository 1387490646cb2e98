#!/usr/bin/env python3
"""C4, C2: when every server's clock steps back by two days, an older Date is published only as a correction.

Trigger: the suite is published twice a day for three days, and then the clocks step back to the second day.
Expected: publish refuses the older Date. The control has no step, so the Date is the latest.
With --corrected, the clocks instead step forward by three days for one publish, and their correction must be accepted.
With --pause, those three days pass without a publish, so the step back is wrong, and a refusal is expected.
With --undated, a suite without a Date precedes the older one, which must then be accepted.
"""
# variants: --corrected --pause --undated
from lib import IS_CONTROL
import re
import sys
import time
from lib.core import set_clock_offset
from lib.operations import format_output, run_scenario

HOUR_S = 3600
IS_CORRECTED = "--corrected" in sys.argv


def check_promise(swarm):
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    earlier_offsets_h = [72] if IS_CORRECTED or "--pause" in sys.argv else range(12, 73, 12)
    for offset_h in [*earlier_offsets_h, 73 if IS_CONTROL else 23]:
        for server in [*swarm.trackers, swarm.origin]:
            set_clock_offset(server.process, offset_h * HOUR_S)
        if "--undated" in sys.argv and offset_h not in earlier_offsets_h:
            path = swarm.archive_directory / "dists/stable/Release"
            path.write_text(re.sub(r"(?m)^Date:.*\n", "", path.read_text()))
            swarm.publish_archive()
        swarm.write_archive([("hello", f"1.{offset_h}", 5000)], release_time=time.time() + offset_h * HOUR_S)
        result = swarm.origin.try_command("publish", swarm.archive_directory)
        assert result.returncode == 0 or offset_h not in earlier_offsets_h, format_output(result)
    is_refused = result.returncode != 0 and "is older than the published" in result.stderr
    expects_acceptance = IS_CONTROL or IS_CORRECTED or "--undated" in sys.argv
    return result.returncode == 0 if expects_acceptance else is_refused, f"the last publish: {format_output(result)}"


run_scenario(check_promise)
