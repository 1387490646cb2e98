# Independent checks of holds, fallback, replicas and guides

These checks were model-run, by a model that had written none of the changes. They used the real programs and apt 2.6 and 3 through the scenario library.
Each ran once. They found eight bugs that are fixed, and one known issue.

## Withdrawals and holds

| Tried | Result |
|---|---|
| A stopped peer and a missed withdrawal. Sources: https, local and remote mirror lists, a redirect, deb822, `file:`, `copy:`, each on one apt. 22 commands, among them a dependency, a local file with spaces, `download`, `source`, `--download-only`, another cache, another user, `umask` and three limits; 6 again with a full `/tmp`. | [Three gaps](bugs/missed-withdrawal-passes-three-downloads.md). `build-dep` failed earlier for lack of `build-essential`, so it is unchecked. |
| A hold with a running and a stopped peer, on both apts: 13 changed sources and 9 other changes, such as deleted or moved lists, compressed indexes and a new architecture. | [`trusted=yes` bypassed it](bugs/trusted-source-bypasses-hold.md). |

## Fallback and release files

| Tried | Result |
|---|---|
| Lists ahead, then the peer and the origin killed and one replica paused. 15 configurations on both apts, among them no redirects, retries, pipelining or by-hash, seccomp and `Dl-Limit`. Update, download, upgrade and disable; names with an epoch, `+` and `~`; equal indexes. | [`apt disable` missed moved lists](bugs/ahead-lists-fail-apt.md). |
| 12 pairs of release files against stock apt: a future, equal or earlier `Date`, expiry, a new key, label or priority, a detached or no signature, and a missing, truncated or HTML file at the mirror. | [A future `Date` failed the update](bugs/ahead-lists-fail-apt.md). A later file that has expired, or changes the priority, fails as it would at a synchronized mirror. |
| A rolling upgrade from f16bded in six steps. After each, both releases' methods upgraded beside a stopped peer, and met a missed withdrawal. | All 48 upgraded and refused. |

## Replicas, rotation, mirrors and exports

| Tried | Result |
|---|---|
| Six seeded schedules of 12 publishes, each with a concurrent fault: a kill, a pause, an old or empty disk, a replaced replica, or a new origin without the archive. | Every file had two copies after each acknowledgement. For about 1 s after a replica lost its disk, the origin's `copy_count` still included it. |
| Power loss after six acknowledgements; exchanged or duplicate keys; a backup that names only removed replicas; the last copy returning after a new origin's publish; a withdrawal that a replica missed. | No loss, and no withdrawn file served. |
| Rotations after discarded ones, seven in a row, with a truncated, unwritable or stale record, and with one replica down after a restart. | Each generation was higher, and every retired file stayed. A truncated record counts as lost, without a warning. |
| The tests that changed with `root.key.last-rotation` and the first voter's set-up. | As strict: `--lost-record` has the former assertion, and the other script only waits in its set-up. |
| With the origin down: mirrors 1, 5 and 34 generations behind, an undo, a rotation, a partial mirror, and an index that returns to earlier content. | No early request. [A partial mirror was never used](bugs/partial-mirror-is-never-used.md). Content with two paths needs a current mirror, as documented. |
| Eight replacements, corruptions and withdrawals of an exported file. | [Withdrawn content was preserved](bugs/replaced-export-file-keeps-withdrawn-content.md). |

## Guides

The shell blocks of the setup, replicas and recovery guides ran as written. The setup used the package in eight Debian 12 roots with their own
network namespaces. A script stood in for systemd, with each unit's command and user, so the units' sandboxes and sockets are unchecked.
The replicas guide lacked a wait for the origin. `doctor` on a stopped origin advises restarting the peer, which is a known issue.

## The merge of the scenario libraries

A program compared the returned conditions and the number of assertions of the scripts at f16bded and 13696d09, and the model read every differing condition
and 15 random scripts. Each inverted condition is the exact negation. Eight differ otherwise; they are stricter, or follow a changed promise.

## Plain packages, late deltas and prefetch

A second check of the same kind found six more bugs, which are fixed, and one known issue.

| Tried | Result |
|---|---|
| A mirror, another repository and a `file:` source without the list, with the peer and the origin up and down. | [The update failed](bugs/missing-plain-list-fails-update.md). |
| aptitude, unattended-upgrades, nala and python-apt on both apts, with an empty cache and after a stopped installation of plain packages. | All 24 runs got published files. |
| After a stopped installation: `--download-only`, `download`, `--no-download`, `apt disable`. A mirror list, compressed lists, seccomp, `umask`, edited and deleted base files. | [`apt disable` left the files](bugs/disable-leaves-plain-packages.md). `--no-download` fails, which is a known issue. |
| While the method wrote a plain package of 150 MB: the peer killed or paused, apt killed or interrupted, and the cache shrunk. A worker killed. | Each upgrade or its repetition succeeded with right files. |
| dpkg failing or killed in `prerm` and `postrm`, and then no network. | [The repair failed](bugs/interrupted-dpkg-loses-plain-package.md), and [apt never ended](bugs/failing-rebuild-repeats-offline.md). |
| reprepro with a symbolic link as the suite, two components, two architectures and a snapshot. 11 real Debian pairs and a `Multi-Arch: same` library; names with an epoch, `+` and `~`. | All 13 were plain, and 6,380 files equalled stock apt's. [The snapshot got lists](bugs/plain-lists-in-nested-suite.md). |
| Pending deltas through four publishes, with the origin killed, restored twice, rotated with `--stolen`, or beside two replicas. Peers and exports of both releases; trackers of f16bded. | Every file was right, every export followed, and no node reported a conflict. [Old trackers delayed downloads](bugs/previous-tracker-delays-download.md). |
| Builds that never end, a publish every 10 s, a restarted peer, and a withdrawn target and base. | The prefetch ended by 121 s. An awaited download of a waiting package took 0.06 s. |
| Paused trackers. | The first request for a file took 6 s, also with deltas off and on a peer of f16bded. |
| A package upgrade from f16bded, then a hold, its removal, `apt disable` and `apt enable`. | The prefetch equalled apt's downloads, and stopped while apt was disabled. With the source commented out it continues, as documented. |

Not tried beyond the existing scenarios: wrong lists and deltas, aptly, apt-ftparchive, phasing and pins. Processes were killed, but no disk lost power.

## Hash passes, admission, the schedule and delta format 2

A third check found three bugs, which are fixed, and two known issues. The host was busy, so its times are upper bounds.

| Tried | Result |
|---|---|
| A partial file of 72 MB with an inverted byte, a hole, a truncation or a deletion, also before a kill or a power loss; read by an export, HTTP and `get`. | [A corrupt prefix was committed and exported](bugs/corrupt-prefix-is-committed.md). No response had a wrong byte. |
| A mirror that changes the first, a middle or the last bytes of 50 MB, with and without Range, and a kill during the download. | Right bytes from the other mirror. |
| Wrong MD5, SHA-1 and SHA-512 fields, only SHA-512, upper case and `ForceHash`, for 1 kB to 30 MB. | The exit codes, files and printed hashes equalled stock apt's in all 36 cases. |
| Publishes of 320 MB after their first early copy: equal or withdrawn files; the origin or a replica killed or corrupted; a replica wiped, cleaned or with a deleted file, also as the only one. | Two copies after each acknowledgement. The corruption at the origin failed that publish, and the next succeeded. |
| 92 publishes and 89 withdrawals under requests for release files, new and unknown paths, with 0, 2 and 3 trackers of f16bded and peers of both releases; paused and restarted trackers, paused peers. | No older release file in 22,700 answers, and no 404 for a published package. One plain HTTP request, which makes no withdrawal check, got a stored file right after its withdrawal. |
| `apt-get download` right after a withdrawal, with the peer or its tracker paused, or the peer busy. | [The package was delivered](bugs/silent-tracker-hides-withdrawal.md). |
| Trackers built to shed every background request. | A prefetch without holders ended after 189 s. A client that awaited it met P7. |
| 250 idle and non-reading clients at a gateway with 100 slots; 9,000 at the origin. | [A slow reader was evicted](bugs/slow-reader-is-evicted.md). A waiting client was not, and new peers of both releases got their files. |
| Six upgrades of 0.1 to 40 MB from five holders that are slow, paused before or during the transfer, corrupt or of f16bded; killed, restarted and old trackers; a running prefetch. | Within P7 for files with many holders, except for two known issues. A silent tracker costs 2 to 6 s, as with f16bded. A client that does not pipeline needs 8.4 s for 20 prefetching packages; f16bded needs 11.7 s. |
| Remembered uplink rates of -5, 1, 10^10 and 2^63 - 1, 500 records, and a wrong checksum, on a link of 8 Mbit/s. | 3 MB took 3.3 to 3.9 s, and 3.3 s without a record. A record of another type under a valid checksum stops the start with an error. |
| 12 packages with gzip files and modules: changed, recompressed, deleted and truncated bases, FIFOs, a file that inflates to 200 MB; killed and paused workers; corrupt, missing and false segments. Origins and peers of both releases, and an upgrade between two publishes. | Every package was right. With the origin down, a missing segment costs 21 s, and a paused worker 75 s, both with `--deltas always`. Peers of f16bded download whole packages from a new origin. |
| The recorder at 042bcad1, seeds 9311 to 9313, 150 s each: 273 faults, 76 publishes, 2,158 runs of apt. | No violation in 804,160 checks. |

Not tried: a neighbor that sends wrong pieces, a tracker under real overload, and the rules that need 2,000 peers or more. The recorder ran before the fix for slow readers.

## Serve, join and the report

A third check of the same kind found six bugs, which are fixed, and one misleading line.

| Tried | Result |
|---|---|
| The built package in a Debian 12 root: `serve` with its packaged settings, the logged `join` command twice and without root, apt's line on a terminal, `status` without root, `report`, `mirrors`, `doctor`, both pages, `roster remove-mirror` and a purge. | [The verdict was always "warning"](bugs/serve-is-never-healthy.md). The guide omitted that a purge keeps `swarm.toml`. |
| Releases that are unsigned, empty, HTML, edited, extended before or after the signature, undated, dated in the future or detached, and one that expires after its publish. A missing package, and a missing or stale `Contents`. | Each bad one was refused with its cause, and the next good one was published. |
| 13 unusual values of `Filename`: markup, an escape character, `%3a`, `?`, `#`, `./`, `//`, `..` and a path below `dists/`. | 11 were published, and apt got them. The two that leave the archive were refused. |
| Seven URLs with secrets or `@`, and a redirect from https to http. | Six were refused without the secret; the seventh had `@` only in its path. No release or package was read over http. The signed `.pkgswarm/state` was requested there. |
| 12 kills during the first start, and 16 during 8 releases. A disk that is too small, full at a restart, or filled during a download. | Each release was published afterwards, and the account equalled the peer's bytes. The first publish after a restart took 6 s. |
| `publish`, a withdrawal and its undo, another upstream URL, and a changed selection, with apt requesting files outside it. | [Three commands went unnoticed](bugs/serve-misses-operator-commands.md). |
| `join` before the first publish, twice, with wrong URLs, and after the swarm was created anew. | [It accepted a former peer's state](bugs/join-accepts-foreign-peer-state.md). |
| 24 kills of servers or restarts of peers during 72 requests. A peer that claims 1 TB. A truncated `account.db`. `HEAD` and range requests. | The delivered bytes were exact, and the claim was excluded. The truncated account started again, with a logged warning. [The maximum of online machines was too high](bugs/failover-inflates-online-maximum.md). |
| A key rotation, a disk that keeps only the keys and the state, and 8,000 packages beside a small suite. | The peer followed. The rotation needs `--offline`, which the guide omitted. The small suite was published after 0.4 s and the large one after 22 s; one more package took three requests. |
| The summary of `status`. | "0 B, and 8.6 kB this month" compared files with the traffic that counts toward the limit. The line now names both. |

The pages' scripts were only read: they insert no markup. With these fixes, `packaging/test/boot` passed every step in 12 minutes under emulation.
It runs `serve enable`, `join`, a kill and a reinstallation under the real systemd units.

## Plain-only deltas, wrong pieces and mutations

| Tried | Result |
|---|---|
| A prefetch of a zstd and a gzip package whose deltas stay pending, in an archive with `Plain-Hashes`. | Neither was stored after 40 s, although a prefetch cannot use such a delta. The peer cannot know the compression, so the origin now signs a wait of zero for these entries. The format is unchanged. A prefetch thereby also stops waiting for such a delta as an earlier link of a chain to an xz package. |
| After 45781bdf and 02907951: four holders built to flip one bit in every 150th piece, and in a second run also in a third of the piece hash lists. Two downloaders of 60, 40 and 6 MB, one of them killed three times for each file. Its partial file of 40 MB was also corrupted before the restarts. | 64 wrong pieces and 5 wrong lists were sent. Every byte from the gateways and every final file was right. No partial file had a wrong block, except one in the file that the test had corrupted. The downloaders uploaded too, and in the second run, which checked it, only the four liars were banned. |
| The fault schedule `peer/mixed-misbehavior`, and the lie `session.offers.blobs.key:randomize` with 10 peers. | Both passed. The other lies were not run: they falsify messages, not pieces. |
| 36 one-line mutations: 21 of the wait's schedule, spare capacity and background downloads, and 15 of delta format 2 and the plain form. | 32 failed a test. Four of the scheduler did not, and now do: no stretch for a measured downlink, no new schedule for a later refresh, no upper limit of the delay without a tracker, and a downloader that inherits its subscriber's class. |

Not tried: apt itself beside the lying holders, and mutations for the tests of the delta workers' pool.

## Several archives, sites and partial mirrors

A model that had not written these features followed their guides with real apt 2.6 and 3, and then injected faults. It found four bugs, which are fixed, and one known issue.

| Tried | Result |
|---|---|
| A machine that f16bded enabled, with a hold and a withdrawal: a new binary, then `join --name`. With the packages: upgrade, reinstallation, `dpkg-reconfigure`, removal, downgrade, purge and another `join`. | The hold and the withdrawal stayed until `apt disable`. The downgrade drops the named archive from apt. |
| One archive's peer dead, frozen or without its state directory, its servers frozen, and a low `ulimit`. | [A hung origin hid the other archive's withdrawal](bugs/hung-archive-hides-withdrawal.md). A frozen peer delayed the other archive's installation by 1 s, and by 2 s with frozen servers; the guide had promised no effect. |
| Nested URLs with one suite identity, redundant slashes, credentials, and local, remote and mixed mirror lists, each with a hold. | [A hold deleted the lists](bugs/hold-deletes-remote-list-of-other-archive.md) of the other archive's remote mirror list. It also holds a disabled archive of the same identity, which the guide omitted. |
| Plain packages of both archives with `Dl-Limit`, one queue, either peer unusable, a withdrawal, `apt disable --name` and a deleted binary. | dpkg always got the plain or the published file, and no withdrawn one of an enabled archive. |
| A prefetch of installed packages by both peers. | Each stored only the upgrades of its own archive. |
| Nine unusual names, `leave` twice, and concurrent runs of `join`. | [Those runs shared a port, and two names shared a marker](bugs/concurrent-joins-share-port.md). |
| 18 unusual site settings. Names that differ in case, an outsider that names a member as its cache, and a cache that is of f16bded, frozen, unplugged or has a new identity; with trackers of both releases. | Each invalid setting was refused with its reason. The `lan` holder uploaded nothing to an outsider. Each download of 2 MB took at most 1 s. |
| A partial export under stock apt, with source packages; in the roster for i386 peers of both releases; withdrawals; eight kills during changes of the selection; lost state with the same, a narrower and a misspelled selection. | Each export had the selected files. With pkgswarm enabled, apt got i386 from the other servers, also without its peer. |

Not tried: systemd's units, https sources, IPv6 sites, a tracker that lies about members, and a site's storm.

## Cached copies, standing grants and late deltas

A model that had not written these changes tested them on real processes. It found five bugs, which are fixed.

| Tried | Result |
|---|---|
| 30 rare packages among 33 peers: with `sharing` off or `lan`, an upload limit, a battery, a hold, a store of 6 MB, or of f16bded. Then a withdrawal, a larger request and a kill. | Only the small stores cached, within their size. The withdrawal deleted every copy. [A kill protected the copies, and concurrent ones exceeded 1 GiB](bugs/cached-copies-escape-their-limits.md). |
| A rate of 1 MB/s, signed during a download of 6 MB/s; with the peer's tracker frozen or killed, and with trackers and peers of each release. Then all trackers and the holder were killed. | The mirror was near its rate from the second sample of 1 s, and the fallback completed every download. With three downloaders of one slow holder, fallbacks and supplements kept the mirror at 6 MB/s. It stayed there with f16bded too. |
| A tracker with `-race`: 180 connections with frames and TLS records split at random, resets, half-closes, repeated identities, silent clients and a shutdown. | 6,764 replies had only their own keys. No race, no leaked descriptor, and an exit after 1 s. [A partial frame doubled the timeout](bugs/partial-frame-extends-timeout.md). |
| Downloads beside a pending delta: `always`, a mirror without Range, a canceled first client, a withdrawal, kills of the peer and its worker, and an unreachable delta. Six rebuilds with corrupted partial files, a kill, a withdrawal or a frozen origin. | Every completed response was right, and no withdrawn file was stored. The unreachable delta cost nothing by default, and 30 s with `always`. A range in the middle of a package took 53 s instead of 36 s at 2 Mbit/s, in one run. |
| 44 peers, one current mirror among 12 and no origin; also without uploads, and with the tracker killed. | All 264 requests succeeded, the rare files within 3.5 s. |
| The recorder for 150 s, with seeds 9461 to 9463: 756,000 checks. | No wrong byte. With 9461 and 9462, 11 requests took 60 to 83 s. Each was for, or pipelined behind, a file that was lost after its withdrawal, while servers had faults. [Other downloads extended that wait](bugs/ledger-other-download-delays-404.md). One note was a rebuild in a full store. |
| The recorder with 40 peers and seed 461, stopped after 330 s, before its final audit. | No wrong byte. After a power loss of the origin and all trackers, with two of their four clocks wrong, `publish` refused as documented, which the checker counts as a violation. |

Not tried: a metered connection, a power loss of a caching peer by itself, a client that fills its tracker's send queue, and the pacer on shaped links.
The codec's module tokens only got 30 s of their fuzz test. Partial files of abandoned cached copies [did not count](bugs/cached-copies-escape-their-limits.md) toward the 1 GiB.

After those fixes, at commit b8796b6a, the recorder ran again with seeds 9461, 9462 and 9464: 744,000 checks, and no wrong byte. With seed 9461, seven requests
still exceeded the bound of 60 s. The three that the checker prints were for one file, and failed after 73 to 100 s. Five notes of failed rebuilds were not traced.

[Recorded features](recorded-features.md) continues these runs, and traces the failed rebuilds.

## Copies by checksum, lost files and process limits

A model that had not written these changes tested them on real processes, beside commit ee9055c1. It found four bugs, and wrote their fixes itself.

| Tried | Result |
|---|---|
| Publishes of 15 files from 0 bytes to 40 MB to two replicas. After the import: a flipped bit or a truncation in the store, a changed source, a killed or frozen replica, or a killed origin. | Each flipped bit failed the publish. A truncation did not, also at ee9055c1: the filter for lost patches dropped the file, and the acknowledgement counted three copies of a file that no server had. That publish now fails. |
| A file of 2.2 GB, with its replica killed at 0.5 GB and frozen at 1.2 GB. | Both copies had the right hash. |
| apt with one lagging replica, while the other two servers were killed for 40 or 60 s, or until the mirror synchronized after 45 s. | [apt failed after 23 to 36 s](bugs/failing-server-delays-lost-file.md), where ee9055c1 succeeded. It succeeds again, also with frozen servers. |
| `apt-get download` with 8 to 64 processes, a dead peer, and a plain source or a list of 1, 3 or 7 mirrors; with saved and with fetched withdrawals. | [Two bugs let a withdrawn file through](bugs/hung-archive-hides-withdrawal.md), and apt could hang. None of the 104 cases does either now. |
| A hold with a remote mirror list that changes its archive, or names two. | No later version became a candidate. |
| The apt method's transitions before and after their rewrite, for every state, position and event. | Equal. |

Only read, or run with their own tests: the probe before a 504, the rates of supplements, the reported priorities, and the changes of the rebuild planner.
