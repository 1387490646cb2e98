# Detecting changes, and surviving a crash, in a publish

## Which files to read again

Reading 90 GB took 37 to 105 s; a publish that trusts a cache takes 2 to 5 s. The options:

| Cache key | Problem |
|---|---|
| Size and modification time | Misses a rewrite by `rsync -t --inplace` or `touch -r`. |
| The hash in `Packages` | Misses a damaged file, and does nothing for a plain tree. |
| **Path, inode, size, modification and status change time** | A fresh copy of the archive is read in full. |

No program can set the status change time, but it advances only with the kernel's clock tick,
so a second write within one tick is invisible. Git reads such files again on the next run.
Here the reader waits instead until the timestamp is 20 ms old, so every cached hash is final.
The device number is omitted because it changes across mounts. A write through an already dirty
memory mapping can still go unnoticed; for a listed file, the hash in its index catches that.

A check of each file around its read does not notice a file that changes after it was read, or
one that came from the cache. So the whole tree is scanned a second time, for 0.2 to 0.4 s.

## Parsing

`pault.ag/go/debian` builds a map for each paragraph, has no line length limit, and links an
OpenPGP implementation into every peer. A field selector of about 70 lines replaced it (the two
were not timed against each other). `--keyring` ran `gpgv`; [suite-acceptance.md](suite-acceptance.md) supersedes that.

Real tools needed three exceptions. `apt-ftparchive release D >D/Release` lists its own partial
output. aptly keeps absolute symlinks in `by-hash/`, which leave the tree once it is copied.
reprepro's base directory holds its database beside `dists/`.

## What the trackers store

Each commit sends the changed sections' snapshots, not an old snapshot plus deltas. That costs
more bytes, but recovery is then the code path of a new peer, and the origin never has to
regenerate a snapshot byte for byte.

## Crashes

A loop killed the origin with SIGKILL 0 to 69 ms into each of 120 publishes, restarted it,
published again and compared every file over HTTP. 5 publishes had been acknowledged, 40 were
found complete by the retry, and 75 were published by it. Every file was right. The loop found
two bugs that the tests had not:

- Temporary files of interrupted writes stayed in the state directory. Taking the directory's
  lock now removes them, in every role.
- An export reused the temporary name of an interrupted one, and then failed to delete it.

Reading the code found a third. After a failed commit, the trackers may still complete it, so
its files are not garbage. Collection now waits until a tracker majority has answered again.

Parallel tests failed twice with "directory is in use": a forked child holds a `flock` until its
`exec`. Waiting on `syscall.ForkLock` after each stop missed one path; an explicit unlock fixed it.

## A recovery that raced with a second origin

The test with two concurrent origins failed once. One origin read generation 4 without its
index objects while the other committed generation 5, took the index for lost, and found it on
no mirror. 226 runs did not reproduce it. The first fix (0506adc) made the origin read the trackers
again after the failed download, which left `Recover` returning a wrong result.

The cause: `Recover` paired the votes of a majority with the newest released state, but a voter attaches its state after
its vote, and a slow voter's response arrives later still. The state could therefore be newer than every vote, which looked like a lost index.
`Recover` now reports a loss only for a head that it knew before the read, and otherwise reads again.
`HeadThatIsReleasedDuringARecoveryIsNotReportedAsLost` publishes between the vote and the result; it failed 20 of 20 runs before the fix.
