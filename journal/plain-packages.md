# Plain packages

## Problem

In the real-package storm, the slowest machines spent their time on xz, to make a file that dpkg then decompresses.
Two cores rebuilt about 4 MB/s, so a link above 60 Mbit/s gained nothing from deltas.

## Getting the form past apt

apt compares the hashes that a method reports, and hashes the file itself only if there are none.

| Option | Why not |
|---|---|
| A second `Packages` index with the plain hashes | Mirrors lack those files, so every fallback ends in 404. |
| A placeholder and a wrapper of dpkg | Hooks would read the placeholder. |
| The plain hash in the piece index | The origin's key could install any code. |
| The method fetches the list, and compares it with apt's release file | It would add no index to other sources, but a second downloader of indexes to the method. |
| **An index that apt verifies; the method substitutes** | Its cost: an index that `Release` lists is never optional, so the method [masks its failures](bugs/missing-plain-list-fails-update.md). |

`list-plain-hashes` edits an unsigned `Release`, which makes one procedure for all three archive tools. A hook for each would need three.
Its earlier output is not its cache, because the origin can write into the archive.

## What survives a crash (P3)

An `fsync` of the plain form would write four times the package's size while apt waits. The peer instead commits the delta, which it
does anyway, and protects it. That fails once dpkg has replaced the base, so the method also [keeps a link](bugs/interrupted-dpkg-loses-plain-package.md).

A prefetch would resume right after the delivery, lose its base to dpkg, and download the whole package. It now waits for dpkg.

## `--no-download` after a stopped installation

This stays a known issue. It fails with apt's own error and loses nothing, and a repetition without the option needs no network.

In apt's source (3.1.12), the constructor of `pkgAcqArchive` accepts a cached file if `stat` returns the published size, and deletes it otherwise.
With the option, `InstallPackages` then empties the download queue, so no method gets a request. Only `APT::Install::Pre-Invoke` and a JSON hook
run earlier, and neither can change apt's settings. So the cache must have a file of the published size: the published file, or a placeholder.

| Option | Result, with apt 2.6 and 3.0 |
|---|---|
| The method declares `Local-Only`, so that apt counts no file as missing | apt empties the queue all the same: `Internal Error, Pathname to install is not absolute`. |
| That hook writes a placeholder of the published size, and `DPkg::Pre-Invoke` restores the plain form | The installation succeeds. But after a declined prompt, `--download-only` reports `Download complete` for files of zeros. Every program that uses libapt makes the same check of the size. |
| The placeholder is a link into `/proc/PID`, which is valid only while that apt runs | The dangling link makes `apt-get autoclean` exit 100 with `Unable to stat`. |
| A watcher or a JSON hook removes the placeholder | Not built. It shortens the interval, but a kill or a power loss still leaves one of those two states. |
| That hook gets the published file from the peer | Not built. A plain rebuild fetches no hints, so this downloads, which the option forbids, and fails offline. |
| Fetch the hints with every plain package | Not built. Every machine would pay those bytes in each storm, and a base that dpkg has replaced would still make it fail. |

A placeholder turns a clear error into a wrong file that apt reports as complete. It also lets a hook deliver the plain form,
which only the method may do, after it has hashed the bytes against the list of the package's own repository.

## Segments

A plain rebuild needs no hints. A peer shares only complete blobs, so fetching a prefix would have left the swarm without holders.
The origin therefore publishes patches, hints and documentation as separate blobs.

## Planning

One run each unless stated, on a shared 32-core host with a load of 25 to 100, so only large differences count.
The storm has 16 machines and seed 11. The single machine has 2 cores, 32 MB in 40 packages, and an idle mirror 20 ms away.

| Storm | p50, s | p99, s | Received | Servers, MB |
|---|---|---|---|---|
| f16bded | 35.8 | 73.3 | 66% | 146 |
| Plain packages from format 1, with its hints | 17.7 | 59.0 | 37% | 97 |
| Format 2, segments, sibling deltas, and a kernel's deltas before the plain ones | 11.3 | 38.3 | 27% | 45 |

| Single machine, s | 100 Mbit/s | 300 Mbit/s | 1 Gbit/s |
|---|---|---|---|
| Stock apt | 3.08 | 1.37 | 1.12 |
| `--deltas off` | 3.35 to 3.54 | 1.72 to 1.92 | 0.96 to 1.12 |
| Plain from format 1, assuming 100 Mbit/s until measured | 3.03 | 1.62 | 1.26 |
| Format 2 | 2.23 | **2.54** | **2.31** |
| The network helps once the workers have a backlog | 2.53 | | 1.29 |
| Control parts beside their data, and the order by cost for each saved byte (5 runs) | 1.37 to 1.88 | 1.30 to 1.59 | 0.96 to 1.20 |
| Not kept: it helps as soon as the first delta arrives (2 or 3 runs) | 1.56 to 1.67 | 1.16 to 1.39 | 1.03 to 1.22 |
| Not kept: it helps from the start, which would cost bytes in a storm (2 or 3 runs) | 1.74 to 2.12 | 1.36 to 1.48 | 1.00 to 1.24 |

- **Smaller deltas made fast links slower.** Deltas of 10% arrive in a few round trips, so the link seemed slow and stayed idle. Only whole packages measure it.
- A control part of 10 kB held a worker for 10 to 25 ms, mostly waiting for a process and for the next plan.
- Small plain parts took three times their estimate, and kernel parts 1.35 times. One shared estimate sent most of a kernel to the network, so each form has its own.
- Splitting one plain package between network and processor was not built: decompressing a downloaded block costs about as much as patching it.
- Responses come in apt's order, so the last 0.2 to 0.3 s copy and hash the files. Another order would gain under 0.1 s, because both cores are busy until then.
- The first storms sent half of the machines to the origin. The benchmark's mirrors had been empty during the history, and the peers remembered them as unreachable.
- The first third versions for chains had the files of the newest one, which made direct deltas five times too small. No figure here has direct deltas from those.

## Results

On an idle host, with 16 machines and seeds that were not tuned on, as ratios to f16bded. [Later runs](delta-planning.md#where-the-time-goes-in-the-real-package-storm) have 100 machines and the download client.

| Installation | p50 | p99 | Received / package bytes | Server bytes |
|---|---|---|---|---|
| Seed 9301 | 0.28 | 0.37 | 8.8% | 0.16 |
| Seed 9302, with a kernel | 0.44 | **0.62** | 16.3% | 0.32 |
| Seed 9303 | 0.25 | 0.22 | 5.8% | 0.14 |

These include format 2, segments, and direct and sibling deltas. A kernel costs about 60 CPU s, so two cores need 30 s, or 0.46, even with every
delta present at once; its download needs 29 s at the full 30 Mbit/s. Fetching its deltas first and estimating its speed apart were the two attempts.

### Against the best exact rebuild

`--client download` runs the same traffic with the same deltas and their hints. These runs are from the shared host. Workers have a low priority,
so a rebuild of the published form follows the host's load, and **the comparison with f16bded is open**.

| Seed | Client | Load | p50, s | p99, s | Received | Servers, MB | CPU per peer, s |
|---|---|---|---|---|---|---|---|
| 11 | Plain | 26 to 70 | 11.3 | 38.3 | 27% | 45 | 8.4 |
| 11 | Exact | 99 | 31.6 | 62.8 | 58% | 181 | 23.7 |
| 11 | f16bded | 70 | 29.3 | 72.9 | 48% | 92 | 29.7 |
| 11 | Plain, with deltas built from the start of the publish | 60 | 38.5 | 67.8 | 73% | 198 | 8.9 |
| 9301 | Plain | idle | 5.1 | 13.5 | 9% | 12 | 3.0 |
| 9301 | Exact | 35; 89 | 19.8; 28.7 | 39.5; 56.7 | 25%; 51% | 28; 98 | 23.0; 18.3 |
| 9301 | f16bded | idle; 58; 97 | 18.3; 20.8; 29.1 | 36.8; 49.9; 59.9 | 29%; 44%; 54% | 74; 104; 136 | 23.1; 20.6; 18.3 |

- An exact rebuild still costs about 20 CPU s for each machine, as in f16bded, so smaller deltas hardly shorten its wait. The targets of 0.75 and 0.9 are probably missed.
- Machines that start within 5 s of a publish find few of its deltas built, and download the packages. The gain needs `prepare-deltas`.

### The roofline of one machine

The 32 MB cost 2.2 CPU s in workers, and 0.4 s to hash and copy 130 MB twice. `apt update` and apt's start add about 0.4 s.
At 300 Mbit/s, the link (37 MB/s) and two cores (25 MB/s, less 10% for the deltas) together need 0.55 s, and so 0.95 s in all. That is exactly the target,
with no round trip, and no processor time for the download, which takes 0.9 CPU s. At 100 Mbit/s the same bound is 1.3 s, against a target of 1.5 s.
Of the workers' time, 18% zeroed fresh tables, 12% resolved paths, and 24% rebuilt gzip files.
