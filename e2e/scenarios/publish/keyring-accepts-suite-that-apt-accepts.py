#!/usr/bin/env python3
"""`publish --keyring` checks a suite as apt does, so it publishes one that apt and the previous release accept.

Trigger: Packages.xz has a BCJ filter, Packages.gz has zero padding, an empty index has a Packages.gz of zero bytes, or
the operator of a relation has a space.
Control: the suite has none of these.
Expected: every suite is published.
"""

from lib import IS_CONTROL

import gzip
import lzma
import os
import shutil

from lib.apt import AptRoot
from lib.archive import SigningKey, write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import run_command

BCJ_FILTERS = [{"id": lzma.FILTER_X86}, {"id": lzma.FILTER_LZMA2}]
FORMS = {
    "bcj-filter": lambda text: {"": text, ".xz": lzma.compress(text, filters=BCJ_FILTERS)},
    "gzip-padding": lambda text: {"": text, ".gz": gzip.compress(text) + bytes(512)},
    "empty-gzip-file": lambda text: {"": b"", ".gz": b""},
    "space-in-operator": lambda text: {"": text.replace(b"Size:", b"Depends: libc6 (> = 2.36)\nSize:")},
}


def list_refused_forms(binary_variable):
    with start_cluster(tracker_count=1, binary_path=os.environ[binary_variable]) as cluster:
        archive_directory, key = cluster.archive_directory, SigningKey(cluster.directory)
        mirror, suite_directory = Mirror(archive_directory), archive_directory / "dists/stable"
        index_path, refused_forms = suite_directory / "main/binary-amd64/Packages", []
        for name, create_forms in FORMS.items():
            shutil.rmtree(suite_directory, ignore_errors=True)
            write_suite(archive_directory, [("hello", "1.1", 1000)])
            if not IS_CONTROL:
                index_path.with_suffix(".gz").unlink()
                for suffix, content in create_forms(index_path.read_bytes()).items():
                    index_path.with_suffix(suffix).write_bytes(content)
            (suite_directory / "Release").unlink()
            (suite_directory / "Release").write_text(
                run_command("apt-ftparchive", "-o", "APT::FTPArchive::Release::Suite=stable", "release", suite_directory))
            key.sign_suite(archive_directory)
            root = AptRoot(cluster.directory / name, f"deb [signed-by={key.keyring_path}] {mirror.url} stable main\n")
            assert root.update_lists().returncode == 0, f"apt refused {name}"
            if cluster.try_publish("--keyring", key.keyring_path).returncode:
                refused_forms.append(name)
        return refused_forms


def check_promise():
    assert not list_refused_forms("PKGSWARM_RELEASED_BINARY"), "the previous release refused a suite"
    refused_forms = list_refused_forms("PKGSWARM_BINARY")
    return not refused_forms, f"accepted by apt and the previous release, but refused by publish --keyring: {refused_forms}"


run_check(check_promise)
