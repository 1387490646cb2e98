# A hung archive blocks only the publish that reads it

**Problem.** The origin accessed the archive under its locks. A hung publish blocked later ones, a hung archive kept a rotated origin from
serving, and a frozen one kept it from exiting. Three earlier fixes had each put a timeout around one call.

**Rule.** Every access runs on its own goroutine, holds no lock of the origin, and can be abandoned (`origin/archiveaccess`). It is stalled
after 10 s without progress. A publish waits through a stall unless another publish needs its lock. Everything else continues without the
archive, and starts no access to a stalled directory.

| Option | Result |
|---|---|
| Goroutines only | A write to a frozen file system sleeps uninterruptibly, so the process cannot exit, and a restart finds its state directory locked. A late rename could also replace a newer state. |
| A child process for every access | Also covers uninterruptible reads, but every imported byte and every `lstat` result would cross a pipe. Not built. |
| **Goroutines for reads, a child process for writes** | SIGTERM ends the origin within 2 s with a frozen archive; f16bded had not exited after 25 s. |
| A publish that fails after 10 s | One `fsync` on a busy disk can take longer. Not built. |

**Late writes.** The child is killed when its access is canceled, and can finish at most the system calls in progress. It holds `flock` on
`.pkgswarm` until it has exited. The next child, also that of a restarted origin, takes that lock before the origin reads or writes anything
for it. The lock is not on the archive's root, which operators' scripts may lock around `publish`.

**Threads.** Optional accesses stop at the first stall. A publish starts anyway, because the mount may have been replaced, and cancels the
stalled ones. At 16 unreturned accesses to a directory, or 128 in all, nothing more starts.

**What remains.** A read that the kernel does not interrupt, as on a suspended block device, still keeps the process from exiting. The origin
should have closed its sockets and released its state directory by then. `publish/origin-stops-despite-uninterruptible-read.py` shows that it does not exit.
