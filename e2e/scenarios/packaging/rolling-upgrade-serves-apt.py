#!/usr/bin/env python3
"""P4, P6, P8: a swarm of the previous release is upgraded in the changelog's order, while apt keeps upgrading.

Trigger: during publishes with deltas and withdrawals, each tracker, the origin, an exporting peer and two of three machines get
this release. Two replicas are added and removed, and every node then gets the previous release again.
Expected: every run of apt succeeds with intact files, no machine installs a withdrawn package, upgraded machines use deltas,
and the replicas store the files of both releases. The control keeps the previous release.
"""
# slow
from lib import IS_CONTROL

import contextlib
import os
import threading

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.delta import wait_for_builds
from lib.mirror import Mirror
from lib.network import allocate_address
from lib.package import build_package
from lib.plain import DELETE_DOWNLOADS_SETTING, PlainSite, build_application
from lib.process import run_command, start_thread
from lib.replica import list_unstored_paths, wait_for_copies

RELEASED_BINARY = os.environ["PKGSWARM_RELEASED_BINARY"]
STEP_TIMEOUT_S = 120


class Publisher:
    """version and withdrawn_name change once the mirror has them. contents has each published version of "alpha"."""

    def __init__(self, site):
        self.site, self.origin = site, site.cluster.origin
        self.version, self.withdrawn_name, self.contents, self.harmful_packages = 0, None, {}, []

    def publish_version(self):
        directory, version = self.site.cluster.directory, self.version + 1
        package = build_application(directory, "alpha", str(version))
        self.harmful_packages.append(build_package(directory, f"harmful{version}", "1", {}))
        self.write_suite([package, *self.harmful_packages])
        wait_until(self.site.cluster.publish_once, "publish acknowledged", STEP_TIMEOUT_S)
        wait_until(lambda: self.origin.run_command("withdraw", self.harmful_packages[-1].archive_path), "withdrawal", STEP_TIMEOUT_S)
        for options in ("--exclude=InRelease", "--exclude=.pkgswarm"), ():
            wait_until(lambda: not run_command("rsync", "-ac", *options, f"{self.site.archive.directory}/", self.site.mirror.directory), "rsync")
        self.contents[package.archive_path] = package.file_path.read_bytes()
        self.version, self.withdrawn_name = version, f"harmful{version}"

    def write_suite(self, packages):
        """Adds by-hash indexes, without which an update fails during a synchronization of the mirror."""
        suite_directory = self.site.archive.directory / "dists/stable"
        self.site.write_signed_suite(self.site.archive.directory, packages)
        index_directory = suite_directory / "main/binary-amd64"
        (index_directory / "by-hash/SHA256").mkdir(parents=True, exist_ok=True)
        for content in [path.read_bytes() for path in index_directory.iterdir() if path.is_file()]:
            (index_directory / "by-hash/SHA256" / compute_hash(content)).write_bytes(content)
        (suite_directory / "Release").write_text("Acquire-By-Hash: yes\n" + (suite_directory / "Release").read_text())
        self.site.archive.key.sign_suite(self.site.archive.directory)


class Desktop:
    def __init__(self, site, publisher, release):
        self.site, self.publisher, self.lock, self.version = site, publisher, threading.Lock(), 0
        self.machine = site.create_machine(release)
        self.machine.write_file("etc/apt/apt.conf.d/50downloads", DELETE_DOWNLOADS_SETTING)
        status_path = self.machine.root / "var/lib/dpkg/status"
        self.peer = site.cluster.start_peer("--deltas", "always", "--dpkg-status", status_path, binary_path=RELEASED_BINARY)
        self.peer.wait_for_generation(site.cluster.first_generation)
        self.install_binary(RELEASED_BINARY)

    def install_binary(self, binary_path):
        """Follows the package's scripts: apt gets the binary first, and can run before the peer has restarted."""
        with self.lock:
            self.site.mount_file_system(self.machine.root / "usr/bin/pkgswarm", "--bind", binary_path)
            self.machine.enable_peer(self.peer)
            self.is_upgraded = binary_path != RELEASED_BINARY

    def count_plain_packages(self):
        return self.peer.get_status().get("plain_package_total", 0)

    def upgrade_packages(self):
        with self.lock:
            version, withdrawn_name = self.publisher.version, self.publisher.withdrawn_name
            self.machine.require_success("apt-get update --error-on=any && apt-get --yes install alpha")
            differences, installed_version = self.machine.require_success("dpkg --verify alpha"), int(self.machine.get_installed_version("alpha"))
            assert "/usr/lib" not in differences, differences
            # The previous release's method may use a peer that has not learned the last publish or withdrawal yet.
            assert installed_version >= (version if self.is_upgraded else self.version), f"expected {version}, actual {installed_version}"
            result = self.machine.run_script(f"apt-get --yes install {withdrawn_name if self.is_upgraded else 'harmful1'}")
            assert result.returncode and "withdrawn" in result.output, result.output
            self.version = installed_version


def replace_binaries(nodes, binary_path, wait_for_upgrades):
    for node in nodes:
        node.stop_process()
        node.binary_path = binary_path
        node.start_process()
        if node.role == "tracker":
            node.wait_for_status("voting", True)
        wait_for_upgrades()


def add_replicas(cluster):
    for name in "replica0", "replica1":
        key_path = cluster.directory / f"{name}.key"
        replica = cluster.create_replica(name, allocate_address(), key_path)
        arguments = "roster", "add-replica", replica.address, "--key", key_path
        cluster.origin.try_command(*arguments)  # This creates the key, and fails for the first replica.
        cluster.replicas.append(replica.start_process())
        if len(cluster.replicas) == 1:
            cluster.origin.run_command(*arguments)
    wait_for_copies(cluster, 3)


def is_upgrade_rebuilt(publisher, desktops):
    """apt never waits for a delta, so this upgrades only after the builds, whose duration depends on the host's load."""
    earlier_counts = [desktop.count_plain_packages() for desktop in desktops]
    publisher.publish_version()
    wait_for_builds(publisher.origin)
    for desktop in desktops:
        desktop.upgrade_packages()
    return all(desktop.count_plain_packages() > count for desktop, count in zip(desktops, earlier_counts))


@contextlib.contextmanager
def run_load(publisher, desktops, failures):
    """Publishes and upgrades continuously. The yielded function returns once each machine has a version that is published later."""
    has_ended = threading.Event()

    def repeat_function(function):
        try:
            while not has_ended.wait(0.2):
                function()
        except Exception as error:
            failures.append(repr(error))

    def wait_for_upgrades():
        version = publisher.version + 2
        wait_until(lambda: failures or min(desktop.version for desktop in desktops) >= version, f"version {version}", STEP_TIMEOUT_S)

    functions = [publisher.publish_version, *(desktop.upgrade_packages for desktop in desktops)]
    threads = [start_thread(repeat_function, function) for function in functions]
    yield wait_for_upgrades
    wait_for_upgrades()
    has_ended.set()
    for thread in threads:
        thread.join()


def check_promise():
    mirror, failures = Mirror(), []
    with start_cluster([mirror.url], ("--retained-generations", 1000), binary_path=RELEASED_BINARY) as cluster:
        site, new_binary = PlainSite(cluster, mirror), cluster.tested_binary_path
        cluster.binary_path = new_binary  # Only this release has list-plain-hashes.
        publisher = Publisher(site)
        publisher.publish_version()
        exporter = cluster.start_exporter(binary_path=RELEASED_BINARY)
        desktops = [Desktop(site, publisher, release) for release in ("bookworm", "trixie", "trixie")]
        upgraded_desktops = desktops[:2]
        peers = [exporter, *(desktop.peer for desktop in upgraded_desktops)]
        with run_load(publisher, desktops, failures) as wait_for_upgrades:
            wait_for_upgrades()
            if not IS_CONTROL:
                replace_binaries([*cluster.trackers, cluster.origin], new_binary, wait_for_upgrades)
                for desktop in upgraded_desktops:
                    desktop.install_binary(new_binary)
                    wait_for_upgrades()
                replace_binaries(peers, new_binary, wait_for_upgrades)
                add_replicas(cluster)
        if not IS_CONTROL and not failures:
            for replica in cluster.replicas:
                wait_until(lambda: not list_unstored_paths(replica, publisher.contents), f"{replica.name} has the retained files")
            wait_until(lambda: is_upgrade_rebuilt(publisher, upgraded_desktops), "deltas used", STEP_TIMEOUT_S)
            with run_load(publisher, desktops, failures) as wait_for_upgrades:
                cluster.change_roster("remove-replica", *(replica.address for replica in cluster.replicas))
                for desktop in upgraded_desktops:
                    desktop.install_binary(RELEASED_BINARY)
                    wait_for_upgrades()
                replace_binaries([*peers, cluster.origin, *cluster.trackers], RELEASED_BINARY, wait_for_upgrades)
        exporter.wait_for_export(cluster.origin.get_status()["generation"])
        failures += [f"{node.name}: {line}" for node in cluster.nodes for line in node.find_log_lines("damaged|panic")]
        failures += [f"conflicts: {alerts}"] if (alerts := cluster.list_alerts()) else []
        return not failures, f"{publisher.version} publishes; failures: {failures}"


run_check(check_promise)
