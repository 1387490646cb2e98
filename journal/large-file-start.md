# The start of one large transfer

`large-file` took 1.04 to 1.25 times as long as stock apt in seven pairs of runs, against a limit of 1.25.

CPU is not the cause. Sampling the two partial files showed that the peer receives about 500 MB/s, and
apt consumes 250 to 300 MB/s. But only 17 MB had arrived after 2 s. The uplink controller starts at
512 KiB/s and grows with each delay sample, and pieces of 256 KiB yield few samples.

The option tried raises the capacity to half of the rate at which a piece of over 128 KiB was
delivered, unless a queue was seen in the last 0.5 s. About 800 MB had then arrived after 2 s.

| Version | Time relative to stock apt | Host CPU during pkgswarm's runs |
|---|---|---|
| Unchanged | 1.15, 1.19, 1.21, 1.24, 1.04, 1.25, 1.25 | 6 to 97% |
| Capacity from receipts | 0.98, 0.75, 0.95, 0.94 | 51 to 66% |
| The same, in three earlier consecutive runs | 1.66, 1.52, 1.64 | 69 to 99% |

The three slow runs were not sampled. Other work on the host is the likely cause, but that is not confirmed.
