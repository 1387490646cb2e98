# Limiting the peer's heap growth

**Problem.** `service/heap.go` lowers the collector's percentage as the live heap grows, to keep a peer under 64 MB.
`GOMEMLIMIT` in the unit file could replace those 39 lines, and no comparison was recorded.

`pkgswarm-bench fresh-installs --peers 120 --seed 902 --environment ...` at db78437 and its parent, on an otherwise idle
32-core AMD EPYC virtual machine, three alternating runs each. `GOGC=100` disables `heap.go`. The host's CPU peaked at
75 to 100%, so the waits are not reported.

| Setting | Largest peer, MB resident | CPU seconds of all peers |
|---|---|---|
| Neither | 64.6, 65.0, 66.9 | 468, 441, 475 |
| **`heap.go`** | 57.7, 57.4, 58.9 | 530, 471, 452 |
| `GOMEMLIMIT=40MiB` | 59.8, 59.7, 59.3 | 483, 447, 422 |
| `GOMEMLIMIT=28MiB` | 50.0, 51.6, 51.0 | 999, 1,142, 1,160 |

**Choice.** `heap.go` stays. A limit that suits the workload is as good, but one that is 12 MiB too low costs 2.4 times
the CPU. No one value suits an idle desktop, a replica and a rebuild from a delta, and a unit file does not reach a peer in a container.

**Removed instead:** the holes that the catalog punched into its free pages. They depended on bbolt's private rule for
reusing pages, and the one recorded case was a catalog that stayed at 1.62 MB instead of 1.38 ([aging.md](aging.md)). Without them, the catalog of an aging run had 1.70 MB at generations 300, 3,500 and 3,800; with them it had 1.18 to 1.30 MB.
