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

`apt-get --no-download` after a stopped installation has no fix. apt deletes a cached file of another size before it starts any method, and
with that option it starts none. No hook runs when apt is killed, so nothing could compress the files in time. A repetition without the option needs no network.

A prefetch would resume right after the delivery, lose its base to dpkg, and download the whole package. It now waits for dpkg.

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
