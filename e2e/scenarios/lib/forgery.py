"""A third-party archive with a forged plain form, beside the distribution that has the genuine package."""

import shutil
from collections.abc import Sequence

from lib.archive import SigningKey
from lib.mirror import Mirror
from lib.package import Package, write_archive
from lib.plain import PlainSite, build_application

VERSION_PATH = "usr/lib/alpha/version"


def substitute_delta(site: PlainSite, real: Package) -> Package:
    """Stores the delta of a forged package as the prepared result of real, and returns that package."""
    directory = site.cluster.directory / "forged"
    directory.mkdir()
    candidates = (build_application(directory, "alpha", "2", {VERSION_PATH: bytes([attempt % 70 + 51])}) for attempt in range(1000))
    forged = next(candidate for candidate in candidates if candidate.size == real.size)
    site.cluster.origin.run_command("prepare-deltas", forged.file_path)
    for path in list((site.cluster.origin.state_directory / "deltas").glob(f"{forged.sha256}*")):
        shutil.move(path, path.with_name(path.name.replace(forged.sha256, real.sha256)))
    return forged


def create_distribution(site: PlainSite, packages: Sequence[Package]) -> tuple[Mirror, SigningKey]:
    """Returns the mirror and the key of an archive without a swarm."""
    directory = site.cluster.directory / "distribution"
    directory.mkdir()
    archive_directory = directory / "archive"
    key, mirror = SigningKey(directory), Mirror(archive_directory, host="127.0.0.4")
    write_archive(archive_directory, packages)
    key.sign_suite(archive_directory)
    return mirror, key
