#!/usr/bin/env python3
"""`serve` and `join` give apt the upstream's packages through the swarm, and `serve` downloads only what changed.

Trigger: the upstream has two architectures, of which one is selected. It releases again while `serve` is killed.
Expected: `serve` requests each selected package once and no other. apt gets the selected packages from its peer, and
the other architecture from the upstream. Retired packages leave the copy. A machine that joins while the upstream
is down works too. The control does not kill `serve`.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--architecture", "amd64")
        indexes = {"main/binary-i386/Packages": site.archive.write_package("foreign", "1", 3000, "i386").encode(),
                   "main/i18n/Translation-en": b"Package: kept\n"}
        site.archive.write_suite([("kept", "1", 300_000), ("changed", "1", 5000)], indexes=indexes)
        site.serve.start_process()
        site.wait_for_release()
        apt = site.create_machine("machine", 'APT::Architectures { "amd64"; "i386"; };')
        peer = site.join_machine(apt)
        apt.update_lists().check_returncode()
        if not IS_CONTROL:
            site.serve.kill_process()
        site.archive.write_suite([("kept", "1", 300_000), ("changed", "2+b1", 5000)], indexes=indexes)
        if not IS_CONTROL:
            site.serve.start_process()
        site.wait_for_release()
        serve_requests = site.list_package_requests()
        peer.wait_for_generation(site.serve.get_status()["generation"])
        update = apt.update_lists()
        download = apt.run_program("apt-get", "download", "kept", "changed", "foreign:i386", cwd=apt.directory)
        old_package = (site.archive.directory / "pool/main/changed_1_amd64.deb").read_bytes()
        wait_until(lambda: all(path.read_bytes() != old_package for path in (site.serve.state_directory / "upstream/objects").iterdir()),
                   "the retired package leaves the copy")
        site.upstream.intercept = lambda handler: handler.send_content(503, b"")
        late = site.create_machine("late", 'APT::Architectures { "amd64"; }; Acquire::Retries "0";')
        site.join_machine(late)
        results = [update, download, late.update_lists(), late.run_program("apt-get", "download", "changed=2+b1", cwd=late.directory)]
        actual = ([result.returncode for result in results], serve_requests, site.list_package_requests(is_from_apt=True),
                  site.serve.get_roster()["mirrors"])
        expected = ([0] * 4, [f"pool/main/{name}_amd64.deb" for name in ("changed_1", "changed_2+b1", "kept_1")],
                    ["pool/main/foreign_1_i386.deb"], [site.upstream.url])
        return actual == expected, f"exit codes, requests of serve and of apt, mirrors: expected {expected}, actual {actual}"


run_check(check_promise)
