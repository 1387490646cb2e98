#!/usr/bin/env python3
"""`publish --keyring` accepts an index if and only if apt 2.6 and apt 3 both do.

Trigger: Packages has an unusual compressed form, relation or comment.
Control: it has none.
Expected: for each case, the publish succeeds exactly if `apt-get update` succeeds in both Debian roots.
"""

from lib import IS_CONTROL

import bz2
import email.utils
import gzip
import hashlib
import lzma
import shutil

from lib.check import run_check
from lib.process import run_command
from lib.site import RELEASES, start_site

COMPRESSORS = {
    ".gz": gzip.compress, ".xz": lzma.compress, ".bz2": bz2.compress,
    ".lzma": lambda text: lzma.compress(text, lzma.FORMAT_ALONE),
    # Each of these frames has one stored block.
    ".zst": lambda text: bytes.fromhex("28b52ffd0058") + (len(text) << 3 | 1).to_bytes(3, "little") + text,
    ".lz4": lambda text: bytes.fromhex("04224d18604082") + (len(text) | 1 << 31).to_bytes(4, "little") + text + bytes(4),
}
FILTERS = {"x86": {"id": lzma.FILTER_X86}, "arm": {"id": lzma.FILTER_ARM}, "delta": {"id": lzma.FILTER_DELTA, "dist": 2}}
RELATIONS = [
    "a (> = 2.36)", "a (!= 1)", "a (>= 1 b)", "a (1)", "a (12)", "a ( 1)", "a (=1)", "a (=)", "a (>=)", "a (>= )", "a ()", "a (  )",
    "a (>>)", "a (<>)", "a (= =)", "a (=>1)", "a (<<<)", "a (!=)", "a (= (1)", "a (= 1))", "a (= 1, b)", "a (= 1) (= 2)", "a (= 1) b",
    "a (1), b", "a (>=\n 1)", "a (>= 1", "a b", "a,", "a |", "a,, b", ", a", "a [amd64]", "a <!nocheck>", "a>b", "a<b", "a]b", "a=1",
    "(= 1)", "a:any",
]


def list_cases(text):
    """Yields a name, the uncompressed index, an extension and the file that has it."""
    yield "ordinary", text, ".gz", gzip.compress(text)
    if IS_CONTROL:
        return
    for name, options in FILTERS.items():
        yield f"xz filter {name}", text, ".xz", lzma.compress(text, filters=[options, {"id": lzma.FILTER_LZMA2}])
    for extension, compress in COMPRESSORS.items():
        yield f"ordinary {extension}", text, extension, compress(text)
        yield f"empty {extension}", b"", extension, b""
        yield f"uncompressed {extension}", text, extension, text
        yield f"zero-padded {extension}", text, extension, compress(text) + bytes(512)
        yield f"text after {extension}", text, extension, compress(text) + b"trailing text"
        yield f"two streams {extension}", text, extension, compress(text[:40]) + compress(text[40:])
        yield f"truncated {extension}", text, extension, compress(text)[:-20]
    yield "padding between members .gz", text, ".gz", gzip.compress(text[:40]) + bytes(8) + gzip.compress(text[40:])
    variants = {f"Depends: {relation!r}": text.replace(b"Size:", f"Depends: {relation}\nSize:".encode()) for relation in RELATIONS}
    variants["comment with colon"] = text.replace(b"Size:", b"#Depends: a (\nSize:")
    variants["continued comment"] = text.replace(b"Size:", b"Depends: a\n#Breaks: a,\n b\nSize:")
    variants["first comment with colon"] = b"# generated: today\n" + text
    variants["first comment"] = b"# generated\n" + text
    variants["comment paragraph"] = b"# generated: today\n\n" + text
    for name, variant in variants.items():
        yield name, variant, ".gz", gzip.compress(variant)


def write_suite(archive, text, extension, compressed):
    shutil.rmtree(archive.directory / "dists", ignore_errors=True)
    archive.release_time += 60
    release = (f"Suite: stable\nDate: {email.utils.formatdate(archive.release_time, usegmt=True)}\n"
               "Architectures: amd64\nComponents: main\nSHA256:\n")
    for path, content in (("main/binary-amd64/Packages", text), (f"main/binary-amd64/Packages{extension}", compressed)):
        release += f" {hashlib.sha256(content).hexdigest()} {len(content)} {path}\n"
    # apt would fall back to an uncompressed file.
    archive.write_file(f"dists/stable/main/binary-amd64/Packages{extension}", compressed)
    archive.write_file("dists/stable/Release", release.encode())
    archive.key.sign_suite(archive.directory)


def check_promise():
    with start_site() as site:
        site.mirror.directory = site.archive.directory
        machines = [site.create_machine(release) for release in RELEASES]
        mismatches = []
        for name, *forms in list_cases(site.archive.write_package("hello", "1.0", 1000).encode()):
            write_suite(site.archive, *forms)
            updates = [machine.start_script("rm -f /var/lib/apt/lists/*_* /var/lib/apt/lists/partial/*; "
                                            "apt-get update --error-on=any && apt-cache policy") for machine in machines]
            try:
                run_command(site.cluster.binary_path, "publish", "--state-directory", site.cluster.origin.state_directory,
                            "--dry-run", "--keyring", site.archive.key.keyring_path, site.archive.directory)
                is_published = True
            except RuntimeError:
                is_published = False
            for update in updates:
                update.communicate(timeout=60)
            acceptances = [update.returncode == 0 for update in updates]
            print(f"{name}: apt {acceptances}, publish {is_published}")
            assert name != "ordinary" or is_published and all(acceptances), "the ordinary suite was refused"
            if is_published != all(acceptances):
                mismatches.append(name)
        return not mismatches, f"cases in which publish --keyring and apt disagree: {mismatches}"


run_check(check_promise)
