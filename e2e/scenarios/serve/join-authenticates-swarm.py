#!/usr/bin/env python3
"""`join` installs only an authenticated swarm file, and changes no apt source or key.

Trigger: http without a confirmation, a wrong --root-key, a redirect to http, an unknown certificate, credentials, an apt
without the archive, a second swarm, a peer's state of another swarm, and a swarm file whose mirror was replaced in transit.
Expected: each but the last exits 1 and changes no file; the last installs the signed mirror. https, --root-key and a
confirmation each suffice. The control has only those three.
"""
from lib import IS_CONTROL

import os
import tomllib

from lib.apt import AptRoot
from lib.check import run_check
from lib.cluster import create_cluster
from lib.mirror import Mirror, TlsMirror
from lib.upstream import UpstreamSite

SWARM_PATH, INSTALLED_PATH = ".pkgswarm/swarm.toml", "etc/pkgswarm/swarm.toml"


def read_settings(apt):
    return {str(path.relative_to(apt.directory)): path.read_bytes() for path in (apt.directory / "etc").rglob("*") if path.is_file()}


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 5000)])
        serve = site.serve.start_process()
        swarm_file = cluster.swarm_path.read_bytes()
        root_key = tomllib.loads(swarm_file.decode())["root-key"]
        if serve.fetch_file(SWARM_PATH) != swarm_file:
            return False, "the origin serves another swarm file than its own"

        def forward_request(handler):
            if handler.archive_path.startswith("redirect/"):
                return handler.send_content(302, b"", {"Location": f"{serve.url}/{handler.archive_path.removeprefix('redirect/')}"})
            return handler.send_content(*serve.fetch_response(handler.archive_path))

        proxy = TlsMirror(None, cluster.directory, intercept=forward_request)
        forged_file = swarm_file.replace(site.upstream.url.encode(), b"http://127.0.0.9:1")
        forger = Mirror(intercept=lambda handler: handler.send_content(200, forged_file) if handler.archive_path == SWARM_PATH else forward_request(handler))
        trust = {"env": {**os.environ, "SSL_CERT_FILE": str(proxy.certificate_path)}}
        successes = [([proxy.url], trust), ([serve.url, "--root-key", root_key], {}), ([serve.url], {"answer": "y\n"})]
        for index, (arguments, options) in enumerate(successes + ([] if IS_CONTROL else [([forger.url, "--root-key", root_key], {})])):
            apt = site.create_machine(f"machine{index}")
            previous, result = read_settings(apt), site.run_join(apt, *arguments, **options)
            current = read_settings(apt)
            other_paths = [path for path in current if current[path] != previous.get(path) and "pkgswarm" not in path]
            if result.returncode or current.get(INSTALLED_PATH) != swarm_file or other_paths or "etc/apt/apt.conf.d/00-pkgswarm" not in current:
                return False, f"join {arguments}: exit {result.returncode}, files {list(current)}, output {result.stdout!r}"
        new, member = site.create_machine("new"), site.create_machine("member")
        (member.directory / INSTALLED_PATH).parent.mkdir()
        (member.directory / INSTALLED_PATH).write_bytes(swarm_file.replace(root_key.encode(), b"1" * 64))
        former_peer = cluster.create_peer("--swarm", member.directory / INSTALLED_PATH).start_process()
        former_peer.stop_process()
        stranger = AptRoot(cluster.directory / "stranger", "deb http://127.0.0.9:1 stable main\n")
        refusals = [
            (root_key, new, [serve.url], {}), ("not confirmed", new, [serve.url], {"answer": "no\n"}),
            (f"actual {root_key}", new, [proxy.url, "--root-key", "1" * 64], trust), ("--root-key", new, [serve.url, "--root-key", ""], {}),
            ("redirect to http", new, [f"{proxy.url}/redirect"], trust), ("certificate", new, [proxy.url], {}),
            ("credentials", new, [serve.url.replace("//", "//user:secret@"), "--root-key", root_key], {}),
            ("not of a mirror", new, [site.upstream.url, "--root-key", root_key], {}),
            ("--archive-url", stranger, [serve.url, "--root-key", root_key], {}), ("another swarm", member, [serve.url, "--root-key", root_key], {}),
            ("another swarm", new, [serve.url, "--root-key", root_key, "--state-directory", former_peer.state_directory, "--archive-url", site.upstream.url], {}),
        ]
        for message, apt, arguments, options in [] if IS_CONTROL else refusals:
            previous, result = read_settings(apt), site.run_join(apt, *arguments, **options)
            if result.returncode != 1 or message not in result.stdout or "secret" in result.stdout or read_settings(apt) != previous:
                return False, f"join {arguments}: expected exit 1 with {message!r} and no change, actual exit {result.returncode}: {result.stdout!r}"
        return True, "only authenticated swarm files were installed"


run_check(check_promise)
