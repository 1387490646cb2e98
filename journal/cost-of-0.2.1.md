# Cost of the fixes in 0.2.1

Commit daaf698 alternated three times with 0.2.0 (4d16dda) on an otherwise idle machine with 32 virtual AMD EPYC cores.
The table gives the median and the range.

```sh
pkgswarm-bench storm --seed 7102 --peers 100 --no-reference
pkgswarm-bench publish-time --packages 5000 --size 2GB
go test ./e2e -run MeasureAptUpdateSize -measure-apt -v
```

| Figure | 0.2.0 | 0.2.1 |
|---|---|---|
| Storm: p50, s | 21.7 (21.5 to 21.9) | 21.6 (20.7 to 23.0) |
| Storm: p99, s | 27.4 (27.0 to 27.5) | 27.2 (26.8 to 27.3) |
| Storm: server MB | 81 (78 to 90) | 87 (81 to 90) |
| First publish, s | 1.67 (1.64 to 1.80) | 1.88 (1.81 to 1.90) |
| Publish that replaces 2%, s | 0.32 (0.28 to 0.39) | 0.52 (0.45 to 0.61) |
| The origin's processor time for that publish and its repetition, s | 1.9 (1.6 to 2.1) | 8.7 (8.2 to 9.1) |
| `apt update` after 0.5% and 2% of 60,000 packages changed, kB | 37; 140 | 37; 140 |

Each publish verifies the stored copy of every file. By extrapolation, a publish of 90 GB reads that much and takes about 150 s of processor time.

An export relinks a whole tree after each switch. With 20,000 files that took 9.2 s instead of 1.9 s, in one run of `BenchmarkExport` on a loaded machine.
