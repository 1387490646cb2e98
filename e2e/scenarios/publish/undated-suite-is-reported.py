#!/usr/bin/env python3
"""C4, C5: publish --keyring does not silently acknowledge a suite that apt ignores as older than the published one.

Trigger: a signed suite without a Date follows one with a Date, which apt has already fetched. Every clock is right.
Expected: apt sees the new version, or publish names the Date in a refusal. In the control the suite has a Date.
"""
from lib import IS_CONTROL
import re
from lib.apt import AptRoot, SigningKey
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    key, peer = SigningKey(swarm.directory), swarm.start_peer()
    apt_root = AptRoot(swarm.directory / "apt", f"deb [signed-by={key.keyring_path}] http://{peer.http_address} stable main\n")
    suite_directory = swarm.archive_directory / "dists/stable"
    for version in "12":
        swarm.write_archive([("hello", version, 5000)])
        if version == "2" and not IS_CONTROL:
            release_path = suite_directory / "Release"
            release_path.write_text(re.sub(r"(?m)^Date:.*\n", "", release_path.read_text()))
        key.sign_suite(swarm.archive_directory)
        result = swarm.origin.try_command("publish", "--keyring", key.keyring_path, swarm.archive_directory)
        assert result.returncode == 0 or version == "2", format_output(result)
        peer.wait_for_status("generation", swarm.origin.get_status()["generation"])
        update = apt_root.update_lists()
        assert update.returncode == 0, update.stdout
    candidate = apt_root.get_candidate("hello")
    is_refused = result.returncode != 0 and "Date" in result.stderr and not IS_CONTROL
    return candidate == "2" or is_refused, f"apt's candidate is {candidate} after the publish of 2: {format_output(result)}"


run_scenario(check_promise)
