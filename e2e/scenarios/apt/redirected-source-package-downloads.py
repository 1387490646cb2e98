#!/usr/bin/env python3
"""P6: `apt-get update` and `apt-get source` succeed with pkgswarm if they do with stock apt.

Trigger: apt's mirror redirects to another host, which lacks the newest publish. The peer stops after `apt-get update`.
Expected: the method requests the source package from the origin, as it does a binary package.
The control's mirror does not redirect.
"""

from lib import IS_CONTROL

import hashlib

from lib.apt import find_error
from lib.archive import generate_content
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def publish_source(site, version, **options):
    paragraph = f"Package: hello\nBinary: hello\nVersion: {version}\nArchitecture: any\nDirectory: pool/main\nChecksums-Sha256:\n"
    for name in (f"hello_{version}.dsc", f"hello_{version}.tar.gz"):
        content = generate_content(name, 10_000)
        site.archive.write_file(f"pool/main/{name}", content)
        paragraph += f" {hashlib.sha256(content).hexdigest()} {len(content)} {name}\n"
    return site.publish_suite([("hello", version, 1000)], indexes={"main/source/Sources": paragraph.encode()}, **options)


def check_promise():
    with start_site() as site:
        publish_source(site, "1")
        target_mirror = Mirror(site.mirror.directory, host="127.0.0.4")
        if not IS_CONTROL:
            site.mirror.intercept = lambda handler: handler.send_content(302, b"", {"Location": target_mirror.url + handler.path})
        peer = site.start_peer("--prefetch=off")
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        peer.wait_for_generation(publish_source(site, "2", synchronizes_mirror=False))
        for machine in machines.values():
            machine.write_file("etc/apt/sources.list.d/source.list", f"deb-src {site.mirror.url} stable main\n")
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        results = {name: machine.run_script("cd /tmp && apt-get source --download-only hello") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
