#!/usr/bin/env python3
""""doctor" reports a peer that apt does not use.

Trigger: the peer starts with a new, empty state directory, for example on a larger disk, and keeps its gateway address.
apt's State-Directory still names the previous directory, whose gateway key makes the method reject the peer.
Expected: apt uses the peer, or the apt check of "doctor" is not ok.
The control restarts the peer with its previous state directory.
"""
from lib import IS_CONTROL
import json
from lib.apt import AptRoot
from lib.check import run_check, wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        generation = cluster.publish_suite([("hello", "1", 5000)])
        peer = cluster.start_peer()
        peer.wait_for_status("generation", generation)
        apt = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {cluster.mirror.url} stable main\n", 'APT::Sandbox::User "root";')
        apt.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", cluster.mirror.url,
                         "--state-directory", peer.state_directory).check_returncode()
        peer.stop_process()
        if not IS_CONTROL:
            peer.state_directory = cluster.directory / "new-state"
        peer.start_process().wait_for_status("generation", generation)
        cluster.origin.run_command("withdraw", PATH)
        wait_until(lambda: peer.fetch_response(PATH)[0] == 404, "the peer refuses the withdrawn file")
        apt.update_lists().check_returncode()
        is_refused = "withdrawn" in apt.run_program("apt-get", "download", "hello", cwd=apt.directory).stdout
        result = peer.try_command("doctor", "--json", "--apt-root", apt.directory)
        severity = next(finding["severity"] for finding in json.loads(result.stdout) if finding["check"] == "apt")
        # The fix that doctor names must end the finding.
        apt.run_pkgswarm(peer.binary_path, "enable", "--state-directory", peer.state_directory).check_returncode()
        corrected = json.loads(peer.try_command("doctor", "--json", "--apt-root", apt.directory).stdout)[0]
        assert (corrected["check"], corrected["severity"]) == ("apt", "ok"), corrected
        return is_refused or severity != "ok", (f"apt {'refuses' if is_refused else 'downloads'} a package that the running peer "
                                                f"knows as withdrawn; doctor exits {result.returncode}, and its apt check is {severity}")


run_check(check_promise)
