# Measurements of version 0.1

These figures were in the manual until version 0.2.0. They come from several commits up to b9e6a2a, many of them from
hosts that other work saturated, and were not repeated. The manual keeps the commands and the figures that load affects least.

## Tracker capacity

Unless stated otherwise, 50,000 announces arrived within 10 s, on a machine with 32 virtual AMD EPYC
cores. Each column is one run. "Busy" means that other work saturated the machine.

### One tracker on 8 cores

| | Target | 100,000 multiplexed | The same, busy, two runs | 19,000 sockets, busy | 19,000 multiplexed, busy |
|---|---|---|---|---|---|
| Seed | | 23 | 21, 22 | 22 | 22 |
| Peak resident memory | 4 GB | 3.55 GB | 3.55, 3.50 GB | 0.73 GB | 0.76 GB |
| Latency p50 | | 1.3 ms | 2.3 ms | 1.2 ms | 1.3 ms |
| Latency p99 | 200 ms | 6.4 ms | **264**, 188 ms | 15 ms | 21 ms |
| From the start of `publish` until every peer has the head | 2 s | 0.36 s | 0.39, 1.48 s | 0.13 s | 0.11 s |
| CPU time per upgrade | | 0.78 ms | 1.10, 1.02 ms | 0.76 ms | 0.85 ms |
| Bytes sent per upgrade | | 1,788 | 1,875, 1,777 | 1,668 | 1,669 |

The two runs with 19,000 peers calibrate the transport: multiplexing costs the tracker 4% more
memory and 13% more CPU time than sockets do.

### Three trackers with 200,000 peers

The peers were multiplexed and each tracker had 6 cores. The kill came after a third of the 10 s.

| | One killed, seed 23 | One killed, busy, seeds 21 and 22 | No fault, busy, seed 22 |
|---|---|---|---|
| Head delivery, before any kill | 0.67 s | 0.74, 0.67 s | 0.87 s |
| Peak resident memory of a tracker | 2.75 GB | 3.04, 3.45 GB | 2.73 GB |
| Peers that found no tracker | 0 | 0 | 0 |
| Latency p50 | 1.0 s | 2.4, 3.6 s | 2.1 ms |
| Latency p99 | 3.4 s | over 8 s | 40 ms |
| Announces without a complete reply after 8 s | 0 | 6,571 and 14,445 | 0 |
| Leased bytes / bytes that no peer held | 1.00 | 1.78, 1.96 | 1.00 |
| Bytes sent per upgrade, to peers; to trackers | 3,310; 225 | 3,082; 203 and 2,921; 171 | 1,854; 223 |

**The survivors need spare CPU for the failover's handshakes.** Without it, replies are so late that a real
peer can reach its own deadline and use a mirror, which the generator does not model.

A failed tracker's idle peers reconnect at 2,000 per second, within 4 to 60 s, and at once when they
have a request. Until then they get no pushed head, and after 10 s no tracker lists them as sources.

### Several trackers with 19,000 sockets

```
pkgswarm-bench tracker --peers 19000 --announces 19000 --trackers 3 --fault kill --seed 21
```

These figures are from release 0.1.0, with the trackers and the generator on one idle 8-core machine.
Each row has 3 runs, and every announce was answered. Bytes include the links between trackers.

| Trackers, fault | Latency p50 | Latency p99 | Leased / unheld bytes | Bytes per upgrade | Writes per upgrade |
|---|---|---|---|---|---|
| 3, none | 0.8 to 1.6 ms | 2 to 8 ms | 1.000 | 2,172 to 2,268 | 12 to 14 |
| 3, one killed | 0.8 to 369 ms | 0.8 to 3.3 s | 1.000 | 2,983 to 3,324 | 13 to 14 |
| 3, one paused | 0.8 to 2.3 ms | 2.1 s | 1.000 | 2,550 to 2,707 | 12 to 13 |
| 5, none | 0.9 to 1.7 ms | 3 to 10 ms | 1.000 | 2,441 to 2,638 | 14 to 16 |

After the kill, both ends of 6,300 new TLS connections run on the same 8 cores.

## Longevity

The commands need root for network namespaces. Unless stated otherwise, each figure is from one run on tmpfs (`TMPDIR=/dev/shm`), on 12 cores of an AMD EPYC virtual machine that other jobs saturated (load average 60 to 240). Times are therefore pessimistic.

### Soak

```sh
go run ./cmd/pkgswarm-bench soak --seed 2 --plot soak.svg
```

An origin and three trackers publish 2,000 generations of 300 packages (10 MB), about two per second. Each replaces 2% of the packages and sparse files of 1,000 pieces: 2,074,667 numbers in all. Of 50 peers, a third never stop; a third are killed at random and sometimes lose their disk; a third are offline or on hold for up to 80 generations. The plot shows the origin, the median tracker and the median of the peers that never stop.

![Memory, disk, goroutines and descriptors of each role](longevity-soak.svg)

| Median of the 100 generations up to 300, then up to 2,000 | Origin | Tracker | Peer |
|---|---|---|---|
| Resident MB | 54.1, 53.5 | 35.5, 37.0 | 39.7, 39.6 |
| Disk MB | 32.1, 31.4 | 0.08, 0.08 | 13.3, 12.2 |
| Goroutines | 53, 35 | 50, 52 | 34, 34 |
| Descriptors | 99, 89 | 40, 40 | 61, 59 |

All 14,413 upgrades finished, and the history checker found no violation in 249,638 events. 41 upgrades were retried because they got an earlier generation just after an acknowledgement. A new peer's announce bytes were **1.27** times those at generation 300 (0.89 with seed 1); its 15 samples spanned 3.2 to 7.2 kB and 3.1 to 10.9 kB.

### Aging

```sh
go run ./cmd/pkgswarm-bench aging
```

This runs the soak with 3 peers for 15,000 generations of 8,000 pieces, and for 300 more after a key rotation that moves the numbers to 10^12. It takes about an hour. Memory and catalog are medians of 100 generations. The other rows are medians, with ranges, of 15 new peers that join, download every package and restart.

| Generation (next piece number) | 300 (2.4 million) | 15,000 (120.5 million) | 15,300 (10^12) | Ratios (target: 1.1) |
|---|---|---|---|---|
| Tracker's resident memory, MB | 29.6 | 32.3 | 32.0 | 1.09, 1.08 |
| Peer's resident memory, MB | 31.2 | 34.9 | 35.5 | **1.12, 1.14** |
| Peer's catalog on disk, MB | 1.180 | 1.262 | 1.298 | 1.07, **1.101** |
| Index and apt indexes to join, kB | 73.0 | 73.3 | 73.4 | 1.00, 1.00 |
| Announces, kB | 10.0 (6.8 to 11.9) | 9.5 (6.2 to 11.1) | 8.3 (5.6 to 9.9) | 0.94, 0.83 |
| Session bytes sent, with piece maps, kB | 33.9 (24.9 to 40.6) | 36.3 (30.3 to 40.4) | 44.6 (27.3 to 50.5) | 1.07, **1.32** |
| Restart, ms | 32 (21 to 53) | 29 (22 to 129) | 19 (17 to 55) | 0.92, 0.59 |

After generation 300, the medians up to generations 5,000, 10,000 and 15,000 are 36.2, 36.1, 36.5 MB for the peer's memory, 1.27, 1.27, 1.29 MB for its catalog and 31.2, 31.2, 31.3 MB for the tracker's memory.

Message bytes depend on batching, and so on the host's load, which differed between the checkpoints. `aging --generations 300` compares generation 300 with numbers at 10^12 a few minutes later. Its ratios, in the table's order, are 1.04, 1.08, 1.00, 1.00, 1.01, 1.05 and 0.99.

| Returning peer at generation 15,000 | 1 behind | 28 behind | 5,000 behind | New peer |
|---|---|---|---|---|
| Bytes received until `apt update` succeeds | 6,410 | 39,506 | 73,325 | 73,325 |
| Stored files that are still live; all were kept | 296 | 169 | 1 | |

`go test ./internal/storage/catalog -run '^$' -bench ArchiveAge -benchtime 1x -timeout 1h` ages the catalogs alone. With 2,000 files, a new peer's index is 159 to 163 kB at every age.

### Archive size

```sh
go run ./cmd/pkgswarm-bench archive-size
go run ./cmd/pkgswarm-bench archive-size --packages 600000 --size 20GB --updates 2
```

| One peer | 60,000 packages, 90 GB | Target | 600,000 packages, 20 GB |
|---|---|---|---|
| Piece index of a new peer | 4.38 MB | 6 MB | 31.3 MB |
| Its first `Packages` | 10.0 MB | | 99.7 MB |
| Index and `Packages` for a 2% publish | 178 kB | 400 kB | 1,451 kB |
| Idle resident memory | 29.5 MB | 40 MB | 32.3 MB |
| Idle CPU, share of a core | 0.02% | 0.1% | under 0.02% |
| Restart until `InRelease` is served | 0.15 s | 1 s | 0.42 s |
| Peak resident memory | 59 MB | | 199 MB |
| Disk, without packages | 211 MB | | 1,623 MB |

Received bytes are interface counters. The last column was measured with version 0.1.0 on 32 shared cores.

### Publish time

```sh
go run ./cmd/pkgswarm-bench publish-time --updates 6
```

This times `pkgswarm publish` for 60,000 sparse packages (90 GB), with three trackers and a mirror. The reference copies, hashes and syncs the new files on all cores and leaves holes; the limit is twice its time plus 2 s. The run used ext4 and 32 cores, 12 of them shared. The first publish took 42 s, and one without changes 1.5 to 2.1 s.

| 2% publish | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| New packages, GB | 1.38 | 2.84 | 1.26 | 1.17 | 1.12 | 1.83 |
| Acknowledged after, s | 2.49 | 3.46 | 2.01 | 2.28 | 2.41 | 3.43 |
| Limit, s | 2.85 | 7.98 | 2.74 | 3.03 | 3.57 | 4.66 |

A publish reads the status of every file, so its cost is linear in the archive. **It misses the limit on saturated cores, and with 600,000 files.** Ranges cover six publishes in two runs; CPU time is from the second run.

| On saturated cores | `--size 2GB` | `--packages 600000 --size 20GB` |
|---|---|---|
| 2% publish (limit), s | 2.3 to 10.2 (2.2 to 3.5) | 24 to 49 (3.6 to 6.7) |
| Origin's CPU for it, an unchanged publish and their collections, s | 13.2 to 13.4 | 124 to 140 |
| Origin's peak resident memory for it | 283 to 314 MB | 1.4 to 1.6 GB |
| The same for the first publish | 240 to 243 MB | 1.7 to 1.9 GB |

### Large files and slow links

```sh
go run ./cmd/pkgswarm-bench file-size
go run ./cmd/pkgswarm-bench file-size --size 20MB --link-rate 1Mbit/s
```

| Only source | Origin | Mirror | Peer |
|---|---|---|---|
| 2.2 GB, unlimited link | 12.8 s | 6.7 s | 8.6 s |
| 20 MB at 1 Mbit/s (160 s of payload), without a retry | 244 s | 168 s | 246 s |

With the 2.2 GB file, peak resident memory is 39 MB in the origin, 30 MB in a peer and 24 MB in the tracker.

## Durations of commands

```sh
go run ./cmd/pkgswarm-bench commands --packages 500 --size 200MB
go run ./cmd/pkgswarm-bench commands
```

These need root. Ranges cover seeds 1 and 2, on tmpfs (`TMPDIR=/dev/shm`) and unshaped links, on a
32-core AMD EPYC virtual machine that other jobs saturated.

| Seconds | 500 packages, 200 MB | 60,000 packages, 2 GB |
|---|---|---|
| First `publish` | 0.2 | 11 to 29 |
| `publish` with 2% replaced | 0.1 to 0.5 | 2.1 to 2.5 |
| `publish` without changes | 0.03 | 1.0 to 1.6 |
| `get` of one machine's packages from the origin | 2.4 to 4.2 | 1.5 to 2.8 |
| `import` of the archive | 0.5 to 0.8 | 18 to 32 |
| `verify` of the archive | 0.2 to 0.5 | 4.3 to 5.6 |
| `list` | 0.02 to 0.03 | 1.3 to 1.7 |
| `clean` | 0.03 | 0.9 to 1.1 |
| `status`, `hold`, `unhold`, `generations` | 0.01 to 0.10 | 0.01 to 0.02 |
| First generation of an exporting mirror | 1.7 to 18 | 69 to 70 |
| Its later generations, from the acknowledgement | 0.2 to 3.7 | 4.7 to 5.5 |

## Load of exporting mirrors on the origin

Twelve exporting mirrors follow an archive of 5,000 packages and 1 GB:

```sh
go run ./cmd/pkgswarm-bench commands --packages 5000 --size 1GB --replicas 12 --seed 1
```

| | Copies that the origin sends | Until all twelve show the generation |
|---|---|---|
| Empty mirrors | 1.40 | 39 s |
| A publish that replaces 2%; worst of three | 1.28 | 3.8 s |

A copy is the new packages and `Packages.gz`. Every frame that leaves the origin's interface counts. The figures are from one run on 12 cores that other work saturated.

## Store and mirror pool

Measured on a 32-core AMD EPYC virtual machine with ext4, while other jobs used it (load average 24). The baseline writes the same files without hashing them, and calls `syncfs` once. Ranges cover three alternating runs.

```sh
go test ./internal/storage/store -run '^$' -bench Write -benchtime 1x
TMPDIR=/dev/shm go test ./internal/storage/store -run '^$' -bench LargeStore -blob-count 600000
go test ./internal/transfer/mirror -run '^$' -bench StaleMirrors -benchtime 5x
```

| Write, verify and commit | Store | Baseline |
|---|---|---|
| One file of 20 kB | 2.6 to 3.9 ms | 0.7 to 1.6 ms |
| 2,000 files of 20 kB | 361 to 488 ms | 171 to 202 ms |
| 100 stores on one disk, each 30 files of 200 kB | 699 to 859 ms | 298 to 388 ms |
| One file of 2 GiB (limited by the disk) | 11.1 to 11.7 s | 10.0 to 10.2 s |

| With 600,000 one-piece blobs, on tmpfs | |
|---|---|
| Open, database check and close | 0.43 s |
| Heap of the benchmark process after opening | 6.7 MB |
| `store.db` | 151 MB |
| Lookup by key | 24 µs |
| Listing every blob | 6.8 s |

Twelve stale mirrors that answer after 50 ms refuse 100 concurrent downloads in 128 ms, with 12 requests in total.

## Index and catalog

Three runs on a shared 32-core AMD EPYC virtual machine with ext4. Paths are those of Debian 12 main for amd64; sizes and hashes are synthetic. Times exclude the network, and heap is the peak growth of the live heap.

```sh
/usr/lib/apt/apt-helper cat-file /var/lib/apt/lists/*_bookworm_main_binary-amd64_Packages* |
    sed -n 's/^Filename: //p' >/tmp/paths.txt
go test ./internal/storage/catalog -run '^$' -bench ArchiveSize -benchtime 1x -count 3 -paths /tmp/paths.txt
```

| Files | 5,000 | 60,000 | 600,000 |
|---|---|---|---|
| Snapshots | 375 kB | 4.48 MB | 45.0 MB |
| Apply snapshots | 65 to 106 ms | 0.65 to 0.80 s | 6.9 to 10.5 s |
| Heap for that | 4.9 MB | 8.1 MB | 14.4 MB |
| Build and commit a 2% publish, with snapshots | 66 to 67 ms | 0.44 to 0.45 s | 4.5 s |
| Its deltas | 9.2 kB | 101 kB | 995 kB |
| Apply deltas | 12 to 25 ms | 0.11 to 0.13 s | 1.2 to 1.8 s |
| Heap for that | 2.3 MB | 8.5 MB | 12.1 MB |
| Catalog file | 4.0 MB | 28 MB | 264 MB |

longevity.md gives these costs by age.

## Disk faults at every write step

With `-every-write-step` on 12 shared cores, the origin passed all 1,051 injections in 3 minutes, and the full replica all 1,784 in 38 minutes. On 8 shared cores, a peer's switch and download passed all 964 in 6 minutes.
