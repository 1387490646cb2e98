#!/usr/bin/env python3
"""debconf answers apply on dpkg-reconfigure, and configuration files may be UTF-16 and have any line endings.

Trigger: an editor saved 10-debconf.toml without a final newline, or as UTF-16. The administrator then selects sharing "off" in dpkg-reconfigure.
Expected: the drop-in stays valid, keeps its setting and has sharing = "off". The control saves it as UTF-8 with a final newline.
"""
from lib import IS_CONTROL
import codecs
import tomllib
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot

SETTING = 'max-upload-rate = "2Mbit/s"'
CASES = {"final comment without newline": (f"{SETTING} # slow link", "utf-8"),
         "final setting without newline": (SETTING, "utf-8"), "UTF-16": (f"{SETTING}\r\n", "utf-16")}


def read_settings(path):
    content = path.read_bytes()
    try:
        return tomllib.loads(content.decode("utf-16" if content.startswith(codecs.BOM_UTF16) else "utf-8-sig"))
    except ValueError:
        return "invalid TOML"


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        failures = []
        with DebianRoot(cluster.directory) as root:
            root.configure_swarm(cluster)
            root.run_shell(f"dpkg --install {root.add_package()}").check_returncode()
            path = root.directory / "etc/pkgswarm/peer.toml.d/10-debconf.toml"
            for name, (text, encoding) in CASES.items():
                path.write_bytes(f"{text}\n".encode() if IS_CONTROL else text.encode(encoding))
                root.run_shell("printf 'no\\noff\\nyes\\ninstalled\\n' | DEBIAN_FRONTEND=teletype dpkg-reconfigure pkgswarm").check_returncode()
                if (settings := read_settings(path)) != {"max-upload-rate": "2Mbit/s", "sharing": "off"}:
                    failures.append(f"{name}: {settings}")
        return not failures, "; ".join(failures) or 'each drop-in has sharing = "off"'


run_check(check_promise)
