#!/usr/bin/env python3
"""A withdrawn file fails on the command line too, although nala passes it to no hook.

Trigger: nala installs a local file, and with --url one that it downloads itself.
Expected: the withdrawn file is refused with the reason, and another one is installed. The control withdraws nothing.
"""
# variants: --url

from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        machine = site.create_machine("nala").enable_peer(site.start_peer())
        site.mount_file_system(machine.root / "dev/pts", "-t", "devpts", "-o", "newinstance,ptmxmode=666", "devpts")
        shutil.copytree(site.mirror.directory / "pool/main", machine.root / "tmp/local files")
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "--reason=broken", "pool/main/harmful_1_amd64.deb")
        server, outputs = Mirror(site.mirror.directory, host="127.0.0.5", port=80), {}  # nala's syntax for a URL has no port.
        for name in ("harmful", "hello"):
            target = f"http://{server.server_address[0]}/pool/main/{name}_1_amd64.deb" if "--url" in sys.argv else f"./local files/{name}_1_amd64.deb"
            outputs[name] = machine.run_script(f"cd /tmp && yes | nala install --assume-yes --raw-dpkg -o APT::Get::AllowUnauthenticated=true '{target}'").output
        actual = [machine.get_installed_version(name) for name in outputs], 'withdrawn this file: "broken"' in outputs["harmful"]
        expected = (["1", "1"], False) if IS_CONTROL else ([None, "1"], True)
        return actual == expected, f"versions and refusal: expected {expected}, actual {actual}; {outputs['harmful'][-300:]}"


run_check(check_promise)
