#!/usr/bin/env python3
"""docs/reference/apt.md#prefetch: the peer stores what `apt full-upgrade` would download.

Kind of fault: the peer's query assumes that apt decides in the service's sandbox as it does for root. apt includes
every phased update if `ischroot -t` succeeds, which it does for an unprivileged user who cannot inspect process 1.
Trigger: the peer runs as an unprivileged user with ProtectProc=invisible, as in the packaged unit. One of two
upgrades has Phased-Update-Percentage: 0, so root's apt defers it.
Expected: the peer prefetches only the other upgrade. In the control, the peer runs as root.
"""

from lib import IS_CONTROL

import re
import time

from lib.apt import AptRoot
from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site

INSTALLED_PARAGRAPH = "Package: {}\nStatus: install ok installed\nVersion: 1\nArchitecture: amd64\nMaintainer: Test <test@example.invalid>\nDescription: test\n\n"


def check_promise():
    with start_site() as site:
        cluster = site.cluster
        site.publish_suite([("phased", "2", 5000, "amd64", "Phased-Update-Percentage: 0\n"), ("ordinary", "2", 5000)])
        root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {site.mirror.url} stable main\n",
                       'APT::Machine-ID "0123456789abcdef0123456789abcdef";\n')
        status_path = root.directory / "var/lib/dpkg/status"
        status_path.parent.mkdir()
        for path in (status_path, root.directory / "status"):
            path.write_text(INSTALLED_PARAGRAPH.format("phased") + INSTALLED_PARAGRAPH.format("ordinary"))
        root.run_program("apt-get", "update", check=True)
        apt_names = re.findall(r"/pool/main/(\w+?)_", root.run_program("apt-get", "dist-upgrade", "--print-uris", "-qq", check=True).stdout)
        if apt_names != ["ordinary"]:
            raise RuntimeError(f"root's apt: expected ['ordinary'], actual {apt_names}")

        binary_path = cluster.binary_path
        if not IS_CONTROL:
            state_directory = cluster.directory / f"peer{len(cluster.nodes)}"
            state_directory.mkdir()
            run_command("chown", "nobody", state_directory)
            cluster.directory.chmod(0o755)
            cluster.binary_path = cluster.directory / "run-in-sandbox"
            cluster.binary_path.write_text(
                "#!/bin/sh\nexec unshare --mount sh -c 'mount -t proc -o hidepid=invisible proc /proc && "
                f"""exec setpriv --reuid=nobody --regid=nogroup --clear-groups "$@"' sh {binary_path} "$@"\n""")
            cluster.binary_path.chmod(0o755)
        peer = cluster.spawn_peer("--prefetch", "installed", "--dpkg-status", status_path)
        peer.binary_path = binary_path
        wait_until(lambda: peer.list_files().get("pool/main/ordinary_2_amd64.deb", {}).get("complete"), "ordinary is prefetched", 60)
        time.sleep(3)
        stored_names = sorted(re.match(r"pool/main/(\w+?)_", path)[1] for path, entry in peer.list_files().items()
                              if path.startswith("pool/") and entry["complete"])
        return stored_names == apt_names, f"apt would download {apt_names}; the peer prefetched {stored_names}"


run_check(check_promise)
