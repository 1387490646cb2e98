#!/usr/bin/env python3
"""The manual in the Debian package links only to files that the package has.

Expected: every relative link resolves. The control omits the README, which links to the tests.
Run it in a checkout.
"""
import os
import pathlib
import re
import subprocess
import sys
import tempfile

with tempfile.TemporaryDirectory() as output_directory:
    subprocess.run(["packaging/build", "amd64"], env={**os.environ, "OUTPUT_DIRECTORY": output_directory}, check=True)
    root = pathlib.Path(output_directory)
    subprocess.run(["dpkg-deb", "--extract", next(root.glob("*.deb")), root], check=True)
    pages = (root / "usr/share/doc/pkgswarm").glob("docs/**/*.md" if "--control" in sys.argv else "**/*.md")
    targets = [page.parent / target for page in pages for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())]
    assert targets, "the manual has no links"
    dead_targets = [target.name for target in targets if not target.exists()]
print(f"{len(dead_targets)} of {len(targets)} links are dead: {dead_targets[:3]}")
sys.exit(bool(dead_targets))
