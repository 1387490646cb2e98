# `serve` treats no absence as final

## Problem

Testers showed about twenty ways in which `serve` stopped for good or unpublished something. They had two causes.
It took a temporary absence (a record, an object, an index, an answer) for a final one. And it applied the rules of an
archive's owner to an archive that its operator cannot repair.

## Which copy says what is published

| Option | Result |
|---|---|
| The records, as in 0.3.0 | A restore, or a stop between commit and record, removes or blocks suites. |
| Write the record before the commit | Not built. It covers the stop, but not a restore or a refused publish. |
| Only the generation | Not built. After a theft the generation is the thief's, and it lacks withdrawn files. |
| Keep every live pool file while a suite has no record | Not built. Nothing would be retired while that suite's upstream is absent. |
| **The records, rebuilt from the generation when their release file differs** | Chosen. The rebuild is the download's own code, with the origin's store as the source. |

To enter the record, the generation's release must verify with the keyring and be a successor of the record. Otherwise
a thief's forged release would enter it before the theft is noticed, and the recovery would publish it again.
The first version dropped such a release, which was wrong: after a key change, a restore then removed the suite or
published an older record over it. It now stays in the generation, and is held only in memory, for as long as a trusted
generation has it. Restoring the origin's Date check instead (not built) would have blocked every other suite.
A published file that the store lacks delays the other suites while a source may have it, and for at least an hour,
because a replica may be down. Suites whose next releases are complete then advance together.

## Which objects may be deleted

A file with the pending downloads was considered, but release 0.3.0 wrote none, so an upgrade during a download would
lose it. Waiting until every suite has listed its files never ends for a suite that the upstream has dropped.
So only the objects without a record at the start wait for that. Later garbage is known, and is removed at once.

## Faults of single files

A count of consecutive failures cannot tell an outage from ten adjacent broken files. After a file's four requests,
`serve` therefore requests the release file: an answer means that only this file fails.
The third and fourth request run alone, which handles a limit on concurrent transfers without a setting or a detection.
A first publication omits at once only what the upstream denies. A 503 waits for the hour.
An entry that is malformed in the signed index never waits, because it cannot change.
Omitted files are requested again with a backoff up to an hour, so that a partial mirror gets no 404 storm at each check.

| Upstream | 0.3.0 | Now |
|---|---|---|
| 5% of 300 packages get one 503 | A third of them after 45 s | Complete with 314 requests, in under 4 s |
| Each response ends after 1 of 2.5 MB | Never | 3 requests |

## Cost

One run of each program, with packages of 2 kB, on a shared machine with a load near 100. The wall times vary more
than the programs differ. Each later release changes 2% of the packages.

| Packages | Step | 0.3.0: wall, processor | Now: wall, processor |
|---|---|---|---|
| 2,000 | First copy | 26.6 s, 11.4 s | 22.3 s, 15.8 s |
| 2,000 | Second release | 8.8 s, 1.6 s | 4.9 s, 2.1 s |
| 2,000 | Third release | 1.5 s, 1.0 s | 1.6 s, 1.2 s |
| 20,000 | First copy | 167 s, 71 s | 156 s, 81 s |
| 20,000 | Second release | 15.0 s, 15.1 s | 24.1 s, 15.4 s |
| 20,000 | Third release | 7.1 s, 12.5 s | 6.6 s, 9.1 s |

## Open: the ARM64 and RISC-V filters of xz

Neither xz library of the project has these filters, and the one with filters has no way to add one. A fix needs an own
reader of the xz container, which was not attempted. `publish/index-with-arm64-filter-is-published.py` shows the refusal.
