#!/usr/bin/env python3
"""For an https source, no package is requested in clear text.

Trigger: only root can read the file with the https source, as with a password in the URI or umask 027. The peer runs as
another user, with `--prefetch installed`. `apt enable` gets the mirror's URL with http, as from the roster.
The machine has installed a package through the peer, and a new version is published.
With --before-first-request, apt has installed it before `apt enable`, and has never asked the peer.
With --private-mirror-list, the source is readable, and names a local list of the https mirror that only `_apt` can read.
With --changed-source, the source uses http until after the installation. With --changed-and-updated, an update follows the change.
Expected: the http mirror receives no request for a package.
--control makes the file readable.
"""
# variants: --before-first-request --private-mirror-list --changed-source --changed-and-updated

from lib import IS_CONTROL

import contextlib
import os
import sys

from lib.check import run_check, wait_until
from lib.mirror import TlsMirror
from lib.process import run_command
from lib.site import start_site

PEER_OWNER = "65534:65534"


def restart_in_machine(site, peer, machine):
    """Restarts peer as an unprivileged user in the machine's root, where the cluster's directory keeps its path."""
    peer.kill_process()
    site.cluster.directory.chmod(0o755)
    run_command("chown", "--recursive", PEER_OWNER, peer.state_directory)
    mount_point = machine.root / site.cluster.directory.relative_to("/")
    mount_point.mkdir(parents=True)
    site.mount_file_system(mount_point, "--bind", site.cluster.directory)
    peer.binary_path = machine.root.parent / "pkgswarm"
    peer.binary_path.write_text(f'#!/bin/sh\nexec chroot --userspec={PEER_OWNER} {machine.root} pkgswarm "$@"\n')
    peer.binary_path.chmod(0o755)
    peer.arguments += ("--prefetch=installed", "--dpkg-status=/var/lib/dpkg/status",)
    peer.start_process()


def check_promise():
    os.umask(0o022)
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        tls_mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        machine = site.create_machine("trixie")
        machine.use_tls_source(tls_mirror, tls_mirror.url)
        private_path = "etc/apt/sources.list"
        if "--private-mirror-list" in sys.argv:
            machine.write_file(private_path, "deb mirror+file:/etc/apt/mirrors stable main\n")
            private_path = "etc/apt/mirrors"
            machine.write_file(private_path, f"{tls_mirror.url}\n")
            machine.require_success(f"chown _apt /{private_path}")
        (machine.root / private_path).chmod(0o644 if IS_CONTROL else 0o600)
        peer = site.start_peer("--prefetch=off", "--sharing=off")
        restart_in_machine(site, peer, machine)
        archive_url = tls_mirror.url.replace("https:", "http:")
        changes_source = "--changed-source" in sys.argv or "--changed-and-updated" in sys.argv
        if changes_source:
            machine.write_file(private_path, f"deb {site.mirror.url} stable main\n", 0o600)
            machine.enable_peer(peer)
        if "--before-first-request" not in sys.argv:
            machine.enable_peer(peer, archive_url)
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        machine.enable_peer(peer, archive_url)
        if changes_source:
            machine.write_file(private_path, f"deb {tls_mirror.url} stable main\n", 0o600)
            site.mirror.requests.clear()
        if "--changed-and-updated" in sys.argv:
            machine.require_success("apt-get update --error-on=any")
        site.archive.write_suite([("hello", "2", 1000), ("not-installed", "1", 1000)])
        site.synchronize_mirror()
        peer.wait_for_generation(site.cluster.publish_archive())

        def list_clear_text_paths():
            return sorted({request.path for request in site.mirror.requests if request.path.endswith(".deb")})

        with contextlib.suppress(TimeoutError):
            wait_until(list_clear_text_paths, "request in clear text", 12)
        paths = list_clear_text_paths()
        return not paths, f"source {tls_mirror.url}: packages requested in clear text: {paths}"


run_check(check_promise)
