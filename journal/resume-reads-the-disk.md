# A resume reads the disk, not the page cache

One of about six full test runs found wrong bytes in an export after a power loss. A write of the first piece had
failed with `ENOSPC`. The kernel kept the written pages in its cache as clean pages, so the scan of the resumed partial
file found the piece valid, the commit's SHA-256 check passed, and the sync had nothing to write. After the reboot the
piece was a hole. The store's own reads verify every piece, but an export is a hard link that another program reads.

The behavior was observed on FUSE. A failed sync leaves the same state on other file systems, if the process is killed
before it deletes the file. The scan of b9e6a2a also reads through the cache.

The scan now drops the file's clean pages first. Dirty pages stay, and the commit syncs them. Deleting the file after
any failed write was rejected: it loses the progress on a full disk, and does not cover a killed process.

The first regression test ran the store and the FUSE server in one process, and hung within 300 repetitions. The store
now runs in a child process.
