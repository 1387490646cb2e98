"""A machine with two archives on one host, the second in a subdirectory. One key signs both, and their suites have one identity."""

import contextlib
import shutil
from collections.abc import Iterator
from dataclasses import dataclass

from lib.archive import SignedArchive
from lib.cluster import Cluster, start_cluster
from lib.node import Node
from lib.site import Machine, Site, start_site


@dataclass
class Member:
    """One archive with its swarm and the machine's peer. flag selects it in a command."""

    package_name: str
    cluster: Cluster
    archive: SignedArchive
    url: str
    flag: str
    peer: Node


class TwoArchives:
    def __init__(self, site: Site, company_cluster: Cluster) -> None:
        self.site = site
        company_archive = SignedArchive(company_cluster.archive_directory, site.archive.key)
        self.distribution = Member("hello", site.cluster, site.archive, site.mirror.url, "", site.cluster.create_peer())
        self.company = Member("tool", company_cluster, company_archive, f"{site.mirror.url}/company", "--name company",
                              company_cluster.create_peer())
        self.members = (self.distribution, self.company)
        self.publish_version(1)
        for member in self.members:
            member.peer.start_process().wait_for_status("generation_confirmed", True)

    def publish_version(self, version: int, synchronizes_mirror: bool = True) -> None:
        for member in self.members:
            member.archive.write_suite([(member.package_name, str(version), 100_000)])
            generation = member.cluster.publish_archive()
            if member.peer.is_running and not member.peer.get_status()["on_hold"]:
                member.peer.wait_for_generation(generation)
        if synchronizes_mirror:
            self.site.synchronize_mirror()
            shutil.copytree(self.company.archive.directory, self.site.cluster.mirror_directory / "company")

    def create_machine(self, release: str) -> Machine:
        """Joins the company archive by name after `apt enable` for the distribution."""
        machine, peer = self.site.create_machine(release).enable_peer(self.distribution.peer), self.company.peer
        machine.write_file("etc/apt/sources.list.d/company.list", f"deb {self.company.url} stable main\n")
        state_directory = machine.root / "var/lib/pkgswarm-archives/company"
        state_directory.mkdir(parents=True)
        peer.state_directory.chmod(0o755)
        self.site.mount_file_system(state_directory, "--bind", peer.state_directory)
        machine.require_success(f"echo yes | pkgswarm join {self.company.cluster.origin.url} --name company --gateway {peer.http_address}")
        return machine


@contextlib.contextmanager
def start_two_archives() -> Iterator[TwoArchives]:
    with start_site(tracker_count=1) as site, start_cluster([f"{site.mirror.url}/company"], tracker_count=1, name="company") as company_cluster:
        yield TwoArchives(site, company_cluster)
