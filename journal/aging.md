# Growth and noise in the aging benchmark

**Problem.** Five ratios to generation 300 exceeded 1.1: tracker memory 1.13; at 10^12, session bytes 1.24, catalog 1.20 and peer memory 1.14; announce bytes 1.46 in the soak. Each came from three or five samples. Checkpoints now use 100 samples and 15 new peers.

| Value | Cause | Change | Result |
|---|---|---|---|
| Catalog | A new epoch restarted the age of every retired entry (1.38 to 1.84 MB). bbolt also keeps any peak: one run stepped from 1.38 to 1.62 MB near generation 750 and stayed there. | Age continues across an epoch. Surplus free pages become holes. The two were not measured separately. | 1.00 in the short run; 1.07 and 1.101 in the full one |
| Session bytes | A key took 6 bytes instead of 4. Batching matters more: at generation 300 the median was 44.8 kB at a low load and 34.4 kB at a high one. | Key blocks, negotiated for each session. A unit test shows equal message sizes at any magnitude. | 1.05 in the short run; 1.07 and 1.32 in the full one |
| Tracker memory | The heap profiler was on in every daemon and never frees a record. | It runs only with `--pprof`. | 31.8 to 31.2 MB at generation 2,400. The guess that this was the whole cause was wrong: memory still rises by 1.5 MB until generation 1,200. |
| Announce bytes | Batching. Samples at one age span 4.0 to 9.5 kB. | None | 0.89 and 1.27 in two soaks; 0.94 and 0.83 in the full run |
| Peer memory | Not found. The first 300 generations are 4 MB lower; after them the medians of three periods are 36.2, 36.1, 36.5 MB. | None | 1.08 in the short run; 1.12 and 1.14 in the full one |

Compacting the catalog into a new file was rejected without a measurement: it needs free space for a copy and must wait for every reader. A young swarm that is probed alternately with the old one would remove the host's load from the ratios; it was not built.

## A 503 after a long absence

30 of 14,435 upgrades in a soak got a 503 for `InRelease`. A peer that stopped during a switch retried that head after its start. The origin had collected it, and the failure was returned to a client that waited for the newest head. Ignoring the failure of a superseded head gave 0 of 14,413.

## Relayed files

A complete relayed file was protected like any live file, so relaying could fill the store. P3 forbids evicting a file once `list` has shown it as complete. A flag in `store.db` would need a synced write before each such report, and a new format. The mark is in memory instead, and a marked file is not reported. A crash loses the marks, which errs toward keeping files.

## Withdrawals

Automatic expiry was rejected: a peer on hold can keep a file for any time, and a file left in the archive would be published again without notice. A full list, however, made every further withdrawal impossible, so the operator can now expire hashes that are past retention.
