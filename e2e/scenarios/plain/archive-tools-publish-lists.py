#!/usr/bin/env python3
"""`list-plain-hashes` works between the export and the signature of reprepro, aptly and apt-ftparchive.

Trigger: the commands of docs/guides/deltas.md publish two versions, with reprepro or with the variant's tool.
Expected: the origin accepts the archive, stock apt updates from it, and pkgswarm delivers plain packages.
The control omits the command, so dpkg gets the published files.
"""
# variants: --aptly --apt-ftparchive --late
from lib import IS_CONTROL

import json
import shutil
import sys
import time

from lib.check import run_check
from lib.delta import publish_with_deltas
from lib.plain import start_plain_site
from lib.process import run_command

DISTRIBUTIONS = "Codename: stable\nArchitectures: amd64\nComponents: main\n"
SCRIPTS = {
    "--reprepro": 'reprepro --basedir "$work" --outdir . includedeb stable "$@"',
    "--aptly": """aptly() { command aptly -config "$work/aptly.conf" "$@"; }
        if aptly repo create -distribution stable main; then
            aptly repo add main "$@"
            aptly publish repo -skip-signing -skip-contents -acquire-by-hash -architectures amd64 main filesystem:archive:
        else
            aptly repo add main "$@"
            aptly publish update -skip-signing -skip-contents stable filesystem:archive:
        fi""",
    "--apt-ftparchive": """mkdir -p pool dists/stable/main/binary-amd64; cp "$@" pool
        apt-ftparchive packages pool >dists/stable/main/binary-amd64/Packages
        rm -f dists/stable/Release
        apt-ftparchive -o APT::FTPArchive::Release::Codename=stable -o APT::FTPArchive::Release::Architectures=amd64 \\
            -o APT::FTPArchive::Release::Components=main release dists/stable >"$work/Release"
        mv "$work/Release" dists/stable""",
}
TOOL = next((argument for argument in sys.argv if argument in SCRIPTS), "--reprepro")


def check_promise():
    with start_plain_site() as site:
        archive_directory, work_directory = site.archive.directory, site.cluster.directory / "tool"
        for name in ("dists", "pool"):
            shutil.rmtree(archive_directory / name)
        (work_directory / "conf").mkdir(parents=True)
        (work_directory / "conf/distributions").write_text(DISTRIBUTIONS + "DebOverride: override\n")
        (work_directory / "conf/override").write_text("* Section misc\n* Priority optional\n")
        (work_directory / "aptly.conf").write_text(json.dumps({
            "rootDir": str(work_directory / "aptly"),
            "FileSystemPublishEndpoints": {"archive": {"rootDir": str(archive_directory), "linkMethod": "copy"}}}))
        for packages in (site.old_packages, site.new_packages):
            time.sleep(1)  # The dates of the two release files must differ.
            run_command("sh", "-ec", f'cd "$0"; work=$1; shift; {SCRIPTS[TOOL]}', archive_directory, work_directory,
                        *(package.file_path for package in packages))
            if not IS_CONTROL:
                run_command(site.cluster.binary_path, "list-plain-hashes", archive_directory / "dists/stable", "--cache-directory", work_directory / "cache")
            site.archive.key.sign_suite(archive_directory)
            site.generation = publish_with_deltas(site.cluster)["generation"]
        site.synchronize_mirror()
        machine, peer = site.create_swarm_machine("trixie")
        peer.stop_process()
        machine.require_success("rm /var/lib/apt/lists/*_*; apt-get update --error-on=any")
        peer.start_process()
        machine.require_success("apt-get -y upgrade")
        expected, actual = ["published" if IS_CONTROL else "plain"] * 2, site.describe_forms(machine)
        return actual == expected, f"forms: expected {expected}, actual {actual}"


run_check(check_promise)
