# A publish costs its change

**Problem.** A 2% publish of 90 GB read 92 GB, because the origin had the only copy and verified it. The targets with replicas are reads of
3 times the change and 10 processor seconds for 60,000 files, 20 s for 300,000 files, and the first package at a peer within
1.25 times a copy of the change plus 3 s. **All four are missed**; the reads only narrowly.

All runs shared 32 cores with other jobs, and versions did not alternate unless stated. Load inflates processor time: the same
verification took 114 s in an earlier study and 145 s here. No run of the final version was on an idle machine.

## 60,000 files, 90 GB sparse

`pkgswarm-bench publish-time`; the three changes have 1.4, 2.9 and 1.3 GB.

| Version | Replicas | Load | Read / change | Processor s | First package, s |
|---|---|---|---|---|---|
| f16bded, on 12 cores | 0 | 60 to 90 | 65, 32, 70 | 145, 145, 146 | 32, 23, 39 |
| Replicas, before these changes | 2 | 10 | 67, 34 | 177, 175 | 12, 20 |
| Changes 1 to 6 | 2 | 30 to 55 | 3.5, 3.2, 3.4 | 24, 32, 20 | 9.0, 13.3, 6.2 |

## Each change

The 300,000-file archive has one directory for each package, a `Packages` of 227 MB, and two replicas.

| Change | Its own gain |
|---|---|
| 1. With a complete replica, verify no stored file, and look hashes up in one pass over `store.db` | Removes the read of the whole store, which is nearly all of the table's difference. The lookups had cost 5.4 s for 300,000 files. |
| 2. Reuse the listing of an unchanged directory; prune the hash cache only when an eighth is new | The scans' share of the profile fell from 16.0 to 7.1 s. The totals did not show it: 57 and 59 s before at a load of 55 to 85, and 61 s after at 85 to 88. |
| 3. Collect only what has lost a reference | 3.2 s of the earlier profile. Totals: 61 to 47 s, while the load fell to 40 to 55. |
| 4. Append to the two records of published entries | 1.2 s for each in the earlier profile. Totals: 47 to 41 s at equal load. |
| 5. Read and verify a chunk once for all replicas | A change of 1.8 GB is read 3.07 times instead of 4. That saves one hash pass, about 1.8 s. |
| 6. Reflinks | On XFS, a publish of 32 MiB allocates 0.1 MB. Time was not measured. The clone is hashed, because the source could change in between. |
| 7. Two cores for the two hashes of a file from 16 MiB | 512 MiB take 0.66 to 0.71 s instead of 0.96 to 1.06 s, in alternation. The load hid its effect on a publish. |

**What failed.** Request chunks of 256 KiB instead of net/http's 32 KiB for the copies gained nothing measurable (15.5 to 17.3 s against 15.6 to 18.2 s,
in alternation), and were dropped.

## Roofline, and what remains

| For each GB of change | Processor s |
|---|---|
| Import: the file's hash and its pieces' hashes | 1.6 |
| The hash after the sync, which detects a lost writeback error | 0.8 |
| Verifying the pieces that go to the replicas | 0.8 |
| Encrypting and sending to two replicas | 0.9 |

That is 7.4 s for 1.8 GB on idle cores, and three reads, before any index. A profile under load showed 15.9 s, of which 7.5 s were SHA-256.
The targets therefore need fewer passes: a checksum instead of the hash after the sync, and copies that are fed from the import's own read.
The second would also overlap the copy with the import, which now run one after the other. Both weaken or move a check, and were not tried.

For 300,000 files, the two scans need 1.2 million `lstat` calls, which took 5.1 s. The rest of the last profile (37 s) was the patch and the
compressed copy of `Packages` (8.0 s), imports (4.3 s), the index's snapshot (3.1 s), Go's collector (2.4 s), the delta inventory (1.9 s) and
parsing (1.7 s). A 2% change rewrites that `Packages` whole, so going further needs an index format in parts.

## A second attempt at the copy

A publish no longer waits for [its deltas](late-deltas.md). In a publish of 1.8 GB, the import took 0.6 s and the copy to the replicas 4.9 s, so this attempt was about the copy.

`publish-time --packages 1200 --size 1800MB --updates 1`, whose first publish has the files of one 2% change and no large index. Idle 32 cores, three alternating runs, each row with those above it:

| Change | First package, s | Origin's processor s |
|---|---|---|
| Before | 4.78, 4.79, 4.63 | 17.3, 18.6, 16.8 |
| 8. A request body of known length, and one system call for each 256 KiB; reading a large file while it is hashed | 4.96, 4.82, 4.62 | 15.3, 16.6, 15.4 |
| 9. Committing and copying each 64 MiB while the rest is imported | 4.64, 4.49, 4.26 | 15.6, 16.9, 15.4 |
| 10. A CRC-32C instead of SHA-256 after the sync of a file that was hashed as it was written | 4.04, 4.04, 3.73 | 14.8, 16.1, 14.8 |

Larger chunks alone had gained nothing, because TLS still made one system call for each 16 KiB record. Change 9 can save only the import's time, which is short for sparse files.
The first version of change 10 also applied the checksum to hard links, which have none, and so never restored a quarantined file. A unit test found that.

The whole archive with all changes, in one run on the idle machine:

| Change, GB | Read / change (target 3) | Processor s (10) | First package, s | Its limit, s |
|---|---|---|---|---|
| 1.4 | 3.5 | 27.0 | 7.7 | 3.4 |
| 2.9 | 3.2 | 30.3 | 7.1 | 4.3 |
| 1.3 | 3.5 | 20.0 | 4.6 | 3.5 |

**The targets are still missed.**

- **Processor time.** The origin needs 8 s for each GB, twice the roofline above. A third is SHA-256 and a third system calls, which on loopback include the receivers' TCP.
  The rest of a publish of 60,000 files is about 9 s under load: 1.8 s to compress `Packages`, 1.3 s for the scans, 0.9 s for patches, and many smaller items. That alone nearly spends the 10 s.
- **Time.** The wrong guess was that the origin's sending set the rate. Every stream ran at about 55 MB/s whatever its size, and each replica at 450 MB/s. The test bed gives
  a replica two cores, like every peer, while the reference copy uses 32. That explains why only the changes that spare the replica work, or start it earlier, shortened the time.
  Replicas with more cores were not measured.

What remains is to send the replicas the piece hashes, so that they compute one hash instead of two, and to skip the origin's verification of pieces that a replica verifies anyway.
The second contradicts P1 as it is worded.

## A third attempt, from a profile

`perf` sampled the origin through five 2% publishes of the whole archive, at a load of 200. The mean change was 1.7 GB, and the mean publish took 22.4 s of processor time.

| Part | Processor s | Roofline |
|---|---|---|
| Encrypting and sending two copies | 4.3 | 2.0: 1.1 of AES-GCM, and the socket's copy |
| Import | 4.0 | 3.0: 2.3 of SHA-256, and one read |
| Reading and verifying the pieces to send | 3.0 | 0.7: one read and a checksum |
| Sync, and the read after it | 1.8 | 0.7 |
| Compressing `Packages`; its patch | 1.7; 0.8 | The same, for this compression level |
| The two scans | 1.3 | 0.8 for `lstat` |
| Passes over the catalog and `Packages`: comparison, delta inventory, snapshot, manifest, parsing | 2.0 | They follow the archive. None exceeds 0.6 s. |
| Go's scheduler and collector, and the rest | 3.5 | |

The first six rows' rooflines add up to 9.7 s, so **10 s is out of reach** on this machine for changes of this size. The profile showed two mistakes:

- Change 8 did not do what it claimed. After its first flush, net/http copies a body straight to the connection, in writes of 32 KiB.
- A file of up to 512 KiB has no stored piece hash list. Sending it first rebuilt that list, which made three SHA-256 passes after the import's two.

The first publish of `publish-time --packages 1200 --size 1800MB --updates 1`, on idle 32 cores, in alternation. Each row includes those above it.

| Change | First package, s | Origin's processor s |
|---|---|---|
| Before | 4.18, 4.31, 4.38, 4.08, 4.36 | 15.1, 15.2, 15.0, 15.3, 15.0 |
| 11. The import keeps each piece hash list, and records the keyed checksums with which the store checks repeated reads | 4.38, 4.22, 4.06 | 15.2, 13.6, 14.0 |
| 12. Bodies are written, and small pieces read, in chunks of 256 KiB | 4.29, 3.99, 4.23, 4.06, 4.17, 4.05 | 12.8, 12.8, 13.3, 12.7, 13.0, 12.3 |
| The same, with 8 cores for each replica instead of 2 | 2.17, 2.20, 2.04 | 14.4, 14.7, 13.8 |

The machine's very first run, of the earlier version, took 5.46 s and 31.9 processor seconds, and is left out. In the first run of change 11 one replica fell behind the shared
chunks, and the origin read 0.9 GB more. **The time is the replicas'**: they need 3.7 processor seconds for each GB, and with more cores it halves.
In the whole archive at a load of over 100, the gain was within the noise: 21.6, 22.8 and 29.9 s for 1.5, 1.4 and 2.7 GB.

| Option | Why it was dropped |
|---|---|
| Loading a piece hash list only when a checksum is unknown | Built. It only moved the rebuild of small lists to after the commit, where the archive's `.pkgswarm/` needs them. |
| Checksums for every import | Built. A replica, which sets the time, would spend 0.13 s for each GB on checksums that it does not use. |
| Keeping a file open until its sync, instead of reading it again | Not built. It would cut the reads to 2.2 to 2.5 times the change, and no writeback error could be lost. But a copy that changed before its commit would count toward the majority. |
| Sending from the import's read, or counting the read for the copy as the one after the sync | Not built. The commit of an import would wait for a replica. |
| Copying to one replica first, on a slow link | Not built. It saves at most 3.6 s of the 1,000-peer storm's 36.6 s. The second copy would then share the origin's link with the first requests, one of three servers would lack the files, and a slow first replica would cost its detection time. |

With all changes, `publish-time --packages 300000 --size 1500MB --seed 7` took 42.3, 40.2 and 45.0 processor seconds (target 20) at a load of about 100, and 18.8, 12.1 and 16.7 s
until the first package. It read 12 times the change, of which 227 of 260 MB are `Packages`.
