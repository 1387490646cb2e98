#!/usr/bin/env python3
"""HW10, SRV6: on hold, apt gets the held release, and skips with a warning an index that no source has.

Trigger: `serve` omits source packages. The peer is held, the upstream advances and deletes the held version of Sources, and a
machine with a deb-src line updates.
Expected: the update succeeds with the held candidate and a warning. After `unhold`, apt has the source package again.
The control's upstream does not advance, so there is no warning.
"""
from lib import IS_CONTROL

from lib.apt import AptRoot
from lib.check import run_check
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)

        def write_release(version):
            sources = f"Package: hello\nBinary: hello\nVersion: {version}\nDirectory: pool/main\n\n"
            site.archive.write_suite([("hello", version, 5000)], indexes={"main/source/Sources": sources.encode()}, uses_by_hash=False)

        write_release("1")
        site.serve.start_process()
        site.wait_for_release()
        source = f"[signed-by={site.key.keyring_path}] {site.upstream.url} stable main\n"
        apt = AptRoot(cluster.directory / "apt", f"deb {source}deb-src {source}")
        peer = cluster.create_peer("--swarm", apt.directory / "etc/pkgswarm/swarm.toml")
        site.run_join(apt, site.serve.url, "--gateway", peer.http_address, "--state-directory", peer.state_directory,
                      answer="yes\n").check_returncode()
        peer.start_process().wait_for_generation(site.serve.get_status()["generation"])
        peer.run_command("hold")
        if not IS_CONTROL:
            write_release("2")
            site.wait_for_release()
        results = []
        for _ in range(2):
            update = apt.update_lists()
            results.append((update.returncode, "skipped, because" in update.stdout, apt.get_candidate("hello")))
        peer.run_command("unhold")
        apt.update_lists().check_returncode()
        has_source = "Binary: hello" in apt.run_program("apt-cache", "showsrc", "hello").stdout
        expected = [(0, not IS_CONTROL, "1")] * 2
        return results == expected and has_source, (
            f"exit code, warning and candidate: expected {expected}, actual {results}; source package after unhold: {has_source}")


run_check(check_promise)
