#!/usr/bin/env python3
""""doctor" reports that apt does not read the peer's holds and withdrawals.

Trigger: the peer's state directory is copied to a larger disk, and the peer starts from the copy. apt's State-Directory
still names the previous directory. A package in apt's cache is then withdrawn.
Expected: apt refuses to install the package, or the apt check of "doctor" is not ok.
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
        (apt.directory / "var/log/apt").mkdir(parents=True)
        apt.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", cluster.mirror.url,
                         "--state-directory", peer.state_directory).check_returncode()
        peer.stop_process()
        if not IS_CONTROL:
            peer.state_directory = peer.create_backup("new-state")
        peer.start_process().wait_for_status("generation", generation)
        apt.update_lists().check_returncode()
        apt.run_program("apt-get", "install", "-y", "--download-only", "hello").check_returncode()
        cluster.origin.run_command("withdraw", PATH)
        wait_until(lambda: peer.fetch_response(PATH)[0] == 404, "the peer refuses the withdrawn file")
        installation = apt.run_program("apt-get", "install", "-y", "-o", "Dir::Bin::dpkg=/bin/true", "hello")
        print(installation.stdout)
        is_refused = installation.returncode != 0 and "withdrawn" in installation.stdout
        result = peer.try_command("doctor", "--json", "--apt-root", apt.directory)
        severity = next(finding["severity"] for finding in json.loads(result.stdout) if finding["check"] == "apt")
        return is_refused or severity != "ok", (f"the installation of a withdrawn package exits {installation.returncode}; "
                                                f"doctor exits {result.returncode}, and its apt check is {severity}")


run_check(check_promise)
