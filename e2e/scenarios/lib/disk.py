"""File systems that fill up, fail writes, block or lose power, and files that a daemon changes concurrently."""

import contextlib
import ctypes
import fcntl
import os
import select
import shutil
import struct
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from lib.check import wait_until
from lib.node import Node
from lib.process import run_command

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def read_if_present(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None


def remove_tree(directory: Path) -> None:
    """Deletes a directory in which a running daemon may create files meanwhile."""
    def delete_directory() -> bool:
        shutil.rmtree(directory)
        return True

    wait_until(delete_directory, f"{directory} is deleted")


def detach_mount(mount_point: Path) -> None:
    """Unmounts lazily. It is no error if nothing is mounted."""
    subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


def move_to_small_disk(node: Node, size: int | str) -> None:
    """Restarts node with its state directory on a file system of size bytes."""
    node.stop_process()
    previous_directory = node.state_directory.rename(node.state_directory.with_suffix(".previous"))
    node.state_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", node.state_directory)
    node.cluster.exit_stack.callback(detach_mount, node.state_directory)
    run_command("cp", "-a", f"{previous_directory}/.", node.state_directory)
    node.restart_process()


@contextlib.contextmanager
def block_opens(path: Path) -> Iterator[Callable[[], bool]]:
    """Blocks each open of the file at path, as a lost network mount does. Yields a predicate: whether an open waits."""
    fan_cloexec, fan_class_content, fan_mark_add, fan_open_perm, at_fdcwd = 1, 4, 1, 0x10000, -100
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = libc.fanotify_init(fan_cloexec | fan_class_content, os.O_RDONLY)
    if descriptor < 0 or libc.fanotify_mark(descriptor, fan_mark_add, ctypes.c_uint64(fan_open_perm), at_fdcwd, bytes(path)):
        raise OSError(ctypes.get_errno(), f"fanotify cannot mark {path}")
    try:
        yield lambda: bool(select.select([descriptor], [], [], 0)[0])
    finally:
        os.close(descriptor)


class Disk:
    """An ext4 file system on a loop device, which is detached when it is unmounted."""

    def __init__(self, mount_directory: Path, size: int, image_path: Path | None = None) -> None:
        self.mount_directory = mount_directory
        self.image_path = image_path or mount_directory.with_suffix(".img")
        mount_directory.mkdir()
        with open(self.image_path, "wb") as image:
            image.truncate(size)
        run_command("mkfs.ext4", "-q", "-b", 4096, "-m", 0, "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image_path)
        self.mount_image()

    def mount_image(self) -> None:
        run_command("mount", "-o", "loop", self.image_path, self.mount_directory)

    def unmount_image(self) -> None:
        wait_until(lambda: run_command("umount", self.mount_directory) == "", f"unmount of {self.mount_directory}")

    def fill_space(self) -> None:
        """Allocates every free block to the file "filler"."""
        run_command("sync", "-f", self.mount_directory)
        with open(self.mount_directory / "filler", "ab") as filler:
            for chunk_size in (16 << 20, 1 << 20, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, chunk_size)

    def free_space(self) -> None:
        (self.mount_directory / "filler").unlink(missing_ok=True)

    def cut_power(self, node: Node) -> None:
        """Discards everything that is not on the device, kills node, and mounts the file system again."""
        assert run_command("findmnt", "-no", "SOURCE", "--mountpoint", self.mount_directory).startswith("/dev/loop")
        descriptor = os.open(self.mount_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        node.kill_process()
        self.unmount_image()
        self.mount_image()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        detach_mount(self.mount_directory)


class ThinDisk(Disk):
    """A thinly provisioned Disk: while its pool is exhausted, writes to unprovisioned blocks fail."""

    def __init__(self, mount_directory: Path, size: int) -> None:
        self.pool_directory = mount_directory.with_suffix(".pool")
        self.pool_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={size + (1 << 20)},huge=never", "tmpfs", self.pool_directory)
        super().__init__(mount_directory, size, self.pool_directory / "image")
        run_command("fallocate", "--length", size, self.image_path)

    def discard_free_blocks(self) -> None:
        run_command("sync", "-f", self.mount_directory)
        run_command("fstrim", self.mount_directory)

    def exhaust_pool(self) -> None:
        with open(self.pool_directory / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))

    def extend_pool(self) -> None:
        (self.pool_directory / "filler").unlink()

    def __exit__(self, *exception: object) -> None:
        super().__exit__()
        detach_mount(self.pool_directory)
