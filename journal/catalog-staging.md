# Staging a generation in the catalog

A generation must become current atomically, but bbolt keeps a whole transaction on the heap, and a snapshot can have 600,000 entries. A second database file per generation would make each delta cost as much as the whole index. So rows are versioned: many small transactions write invisible rows, and one more commits them.

Figures come from `BenchmarkArchiveSize` on a shared machine. The variants did not run alternately, so small time differences mean little.

## What ends a transaction

The first version limited the number of changes. That was the wrong quantity: a delta's changes are scattered, so each one dirties its own pages.

| Limit | Delta, 60,000 files | Delta, 600,000 | Snapshot, 600,000 |
|---|---|---|---|
| 4,096 changes (1 run) | 25.6 MB heap, 98 ms | 57.9 MB, 1.1 s | 56.3 MB, 8.0 s |
| **512 dirty pages** (3 runs) | 8.5 MB, 111 to 130 ms | 12.1 MB, 1.2 to 1.8 s | 14.4 MB, 6.9 to 10.5 s |

## Sorting the hash index

Hash prefixes arrive in random order. Applying a snapshot of 60,000 files, three runs each:

| Keys sorted together | Time | Heap |
|---|---|---|
| Those of 4,096 changes | 823 to 996 ms | 11.4 MB |
| **131,072** | 647 to 803 ms | 8.1 MB |

## Other decisions

- Mapped pages count as resident memory, and the file has 28 MB for 60,000 entries, against a 40 MB limit for an idle peer. The catalog calls `madvise(MADV_DONTNEED)` after writes and scans.
- bbolt has no checksum on data pages and panics on damaged ones. Rows carry a CRC-32, and a panic or fault becomes `ErrCorrupt`, after which the catalog is rebuilt. A flipped bit in a key can still make a look-up miss, but cannot return a wrong entry.
- The file needs no compaction: it had 6.23 MB at generations 300, 1,000 and 5,300.
