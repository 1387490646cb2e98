#!/usr/bin/env python3
"""`publish --keyring` accepts a suite only if apt 2.6 and apt 3 both do.

Trigger: the signature's armor has a wrong checksum, which gpgv rejects. The keyring has the signing key twice, first
without and then with its revocation, which sqv rejects. Control: neither defect.
Expected: `publish --keyring` refuses both.
"""

from lib import IS_CONTROL

import re
import subprocess

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        home_directory, keyring_path = cluster.directory / "gnupg", cluster.directory / "keyring.gpg"
        suite_directory = cluster.archive_directory / "dists/stable"
        home_directory.mkdir(mode=0o700)

        def run_gpg(*arguments, content=b""):
            return subprocess.run(["gpg", "--homedir", home_directory, "--batch", "--passphrase=", *arguments],
                                  input=content, capture_output=True, check=True).stdout

        def is_accepted(signed_release, keyring):
            (suite_directory / "InRelease").write_bytes(signed_release)
            keyring_path.write_bytes(keyring)
            return cluster.try_publish("--keyring", keyring_path).returncode == 0

        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        try:
            run_gpg("--quick-generate-key", "Test", "ed25519", "sign", "never")
            signed_release = run_gpg("--clearsign", content=(suite_directory / "Release").read_bytes())
            keyring = run_gpg("--export")
            revocation_path, = home_directory.glob("openpgp-revocs.d/*.rev")
            run_gpg("--import", content=revocation_path.read_bytes().replace(b":-----BEGIN", b"-----BEGIN"))
            revoked_keyring = run_gpg("--export")
        finally:
            subprocess.run(["gpgconf", "--homedir", home_directory, "--kill", "gpg-agent"])
        damaged_release = re.sub(rb"(?m)^=....$", b"=AAAA", signed_release)
        assert is_accepted(signed_release, keyring) and damaged_release != signed_release, "the intact suite was refused"
        results = {"armor": is_accepted(signed_release if IS_CONTROL else damaged_release, keyring),
                   "second copy of the key": is_accepted(signed_release, keyring + (keyring if IS_CONTROL else revoked_keyring))}
        return set(results.values()) == {IS_CONTROL}, f"accepted: {results}"


run_check(check_promise)
