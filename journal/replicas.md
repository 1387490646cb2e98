# Replicas count by pins, not by their own generation

**Problem.** Only the origin had a generation's new files. Four reproductions showed it: a stopped origin left peers behind and
failed upgrades, an https source had no fallback, and a lost disk lost the retained files.

**Decision.** The origin pins content at each replica by hash and generation, the replica reports what it lacks, and the origin
pushes that. A publish commits when a majority lacks nothing.

| Option | Why not, or why |
|---|---|
| Wait until replicas have switched to the generation | They can switch only after the head is released, which is too late. |
| Send the unsigned head first, and let the replica's switcher stage it | A switch holds the catalog's write lock, and fails with its export. A replica that skipped generations fetches no retired file. |
| Send the whole list with each publish | 80 bytes per file: 24 MB and 300,000 `stat` calls for a change of 6,000. It remains as the manifest, once per connection. |
| **Pins with a generation** | One rule covers retention, undecided publishes, stale origins and second origins. In the unit test, a change of one file to 200 costs its content and at most 6 blob descriptions. |

These were compared by reading the code; only the last was built.

**Transport.** HTTP/1.1 on 8 connections inside the existing upgrade and mutual TLS, so that no flow-control window limits a long
path. Progress is measured at the replica, so socket buffers do not hide a hung one.

**What failed.** A replica that was restored with `cp -a` counted at once. The power-loss scenario then lost a retained file that
had been only in the page cache. A replica now syncs its store before its first pin.

**Records and theft.** `published-entries` was safe because no key could change it. A replica's copy can be written with the
signing key. So it is void in a later epoch, and only an origin without a publish of its own reads it. Copied publish logs are
kept apart from the origin's own, which marks generations as built. What remains: an origin that is made from replicas while a
thief is active trusts the thief's record; the recovery guide says to delete it.

**Excused files.** A replica counts although it lacks a file that the origin lacks too. Otherwise one lost retired file would end
all publishing. The file stays pinned, and is copied when the origin gets it back.

**Not in `swarm.toml`.** The previous release refuses a swarm file with unknown keys.

**Measured** on loopback, on a shared 32-core machine, two runs with 3,000 files and 300 MB, two replicas and no deltas: the first
publish took 3.2 s, and a 5% publish 0.4 to 1.0 s. A new origin had all 5,400 live and retained files after 4.5 and 4.8 s.
