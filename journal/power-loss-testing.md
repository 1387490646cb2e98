# Power loss under real daemons

**Problem.** The store's own crash test intercepts the store's calls. It cannot see inside bbolt, and covers neither the catalog, the vote file, the export, nor the order between them.

| Option | Verdict |
|---|---|
| A file system interface in the product | Not built. bbolt and renameio would bypass it. |
| ext4 on a loop device that drops writes | Not built. ext4's journal makes unrelated directory changes durable with any `fsync`, which hides a missing directory sync. |
| FUSE with POSIX guarantees only | Chosen. |

Pending directory changes form a log. A directory sync stores the changes to that directory, with the earlier ones that they depend on. Independent entries would be simpler, but would split a rename, which no journaling file system does.

**Does it detect anything?** With the directory sync removed from both the store's commit and `durable.WriteFile`, all five scenarios failed.

## Bugs found

No plain power loss broke a promise. The bugs needed an error first, or a quick restart.

1. **A failed write of bbolt's meta page hung the daemon.** The mapping showed the new meta page while bbolt reloaded its free list, and the old one after the kernel read it again. The next transaction panicked with "page 2 already freed", a lock stayed held, and the recovery waited in `Close` forever. After a failed commit, `boltfile` now rewrites and syncs the meta pages and reloads the free list. Closing a damaged file has a timeout.
2. **A failed sync of a new state directory was never repeated.** The next start found the directory, ran, reported a generation, and lost everything at the power loss. `MkdirAll` now also syncs the parent of an existing directory.
3. **A restart after SIGKILL found the database locked,** although the old process had been reaped and its directory lock was free. The database descriptor is the one that is mapped, so the likely cause is a deferred teardown of the mapping. Waiting 3 s was the first fix, and failed again at load average 500. The lock is now on a second, unmapped descriptor.
4. **`syncfs` does not reach a FUSE server.** This was anticipated, not observed. Group commits and exports use `fsync` there.
