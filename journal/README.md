# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed.
An entry describes the code at its time; the [manual](../README.md#documentation) describes the present.
The last column names what a later entry replaces.
Codes such as B9 or R8, here and in the names of the recorder's rules, numbered the manual's statements in an early check. Only P1 to P8 are [defined](../docs/reference/guarantees.md).

## Bugs

[bugs/](bugs/) has one file for each bug found since 0.2.0: its finder, symptom, cause, fix and test.
[weakened-apt-tests](weakened-apt-tests.md) and [weakened-transfer-tests](bugs/weakened-transfer-tests.md) list the tests that were restored.
[replaced-tests-after-0.3.0/](replaced-tests-after-0.3.0/) lists every test that changed after that release.
[test-gaps](test-gaps.md) covers what CI only samples, and [contradictions](contradictions.md) the conflicts between documents.

## Scheduling

| Entry | Subject | Superseded |
|---|---|---|
| [content-servers](content-servers.md) | First copies from the origin and its replicas | |
| [seeds](seeds.md) | Further first copies for idle peers | |
| [optional-copies-in-a-storm](optional-copies-in-a-storm.md) | Relayed and cached copies in a storm | |
| [tracker-outage](tracker-outage.md) | Server bytes while the trackers are down or recover | |
| [stalls-of-departing-machines](stalls-of-departing-machines.md) | Stalls before an installation's last files | |
| [speed-floor-misses](speed-floor-misses.md) | The remaining misses of the speed floor and of the server bytes | |
| [resumption](resumption.md) | Resuming instead of hedging | |
| [early-mirror-requests](early-mirror-requests.md) | Leaving no cached 404 at a mirror | |
| [mirror-connections](mirror-connections.md) | Leaving apt its connections | |
| [scheduler-redesign](scheduler-redesign.md) | One escalation rule, one priority function, and thresholds from measured rates | |
| [scheduler-ablation](scheduler-ablation.md) | What each scheduling rule gains by itself | |
| [speed-floor](speed-floor.md) | Using idle mirrors while a client waits | For common files: [offload](offload.md) |
| [offload](offload.md) | Leaving common files and prefetches to peers | |
| [storm-tail](storm-tail.md) | Where the time of the reference storm goes; large pieces on slow uplinks; relays that multiply | |
| [production-day](production-day.md) | Where the server bytes of a day go; cached copies of rare files; votes on the mirrors | |
| [prefetch-pacing](prefetch-pacing.md) | When and in which order peers prefetch | |
| [distribution-design](distribution-design.md) | Offers against pull, push and trees | |
| [offer-protocol](offer-protocol.md) | Offers instead of have messages; lease delegation | |
| [piece-size](piece-size.md) | The minimum piece size | |
| [neighbor-selection](neighbor-selection.md) | Neighbor count, choice by uplink, and idle sessions | |
| [scarce-pieces](scarce-pieces.md) | Storms in which nobody lags: a faster spread of new pieces, which was not kept | |
| [fast-storms](fast-storms.md) | Storms on fast links, jitter, and full downlinks | |
| [upload-rate-control](upload-rate-control.md) | Pacing an uplink of unknown rate | |
| [receiver-queues](receiver-queues.md) | Telling a receiver's queue from the uplink's | |
| [long-paths](long-paths.md) | Duplicate pieces at long round trips | |
| [admission](admission.md) | Overload of a gateway and of the origin, and polls without a tracker | |
| [http-overload](http-overload.md) | Deferring late HTTP connections | |
| [fast-links](fast-links.md) | Which hash passes remain, and their overlap with the transfer | |
| [large-file-start](large-file-start.md) | The pacer at the start of one large transfer | |
| [lan-locality](lan-locality.md) | One copy for each LAN | |
| [sites](sites.md) | One copy for an office with several subnets | |
| [trade-offs-on-real-processes](trade-offs-on-real-processes.md) | The simulator's choices, repeated with real daemons | Priority, relay and supplement constants: [scheduler-ablation](scheduler-ablation.md) |
| [production-size-storm](production-size-storm.md) | Defects that appeared with 50,000 peers | Relay and supplement rules: [scheduler-redesign](scheduler-redesign.md) |
| [relays](relays.md) | Relaying files that a peer does not need | Thresholds: [scheduler-redesign](scheduler-redesign.md) |
| [supplementary-leases](supplementary-leases.md) | When a slow download may use servers | Trigger and budget: [scheduler-redesign](scheduler-redesign.md), [speed-floor](speed-floor.md) |
| [upload-priority](upload-priority.md) | The first order of uploads | **Whole entry**: [scheduler-redesign](scheduler-redesign.md) |
| [scarcity-priority](scarcity-priority.md) | Ranking uploads by each file's supply | **Whole entry**: [scheduler-redesign](scheduler-redesign.md) |
| [short-upgrades-first](short-upgrades-first.md) | Lowering the median wait | **Whole entry**: [scheduler-redesign](scheduler-redesign.md) |

## Deltas and patches

| Entry | Subject | Superseded |
|---|---|---|
| [strict-plain-form](strict-plain-form.md) | Which packages have a plain form | |
| [late-delta-lookup](late-delta-lookup.md) | One lookup for late deltas | |
| [late-deltas](late-deltas.md) | Publishing deltas after their generation, without a head | |
| [direct-and-sibling-deltas](direct-and-sibling-deltas.md) | Deltas for lagging machines, and between packages | |
| [delta-patch](delta-patch.md) | Coding a package's content as a difference | |
| [delta-format-2](delta-format-2.md) | A faster patch, opened gzip files, the generator, and memory | Its symbols and modules: [delta-codec-time](delta-codec-time.md) |
| [delta-codec-time](delta-codec-time.md) | Where a rebuild's time goes; hints from old modules; no assembly | |
| [delta-rebuild-speed](delta-rebuild-speed.md) | Reproducing xz output quickly | |
| [delta-bases](delta-bases.md) | Publishing deltas, and rebuilding from installed files or a stored package | |
| [plain-packages](plain-packages.md) | Giving apt an uncompressed package, and planning its rebuild | |
| [delta-planning](delta-planning.md) | Choosing between a rebuild and a download | |
| [apt-index-patches](apt-index-patches.md) | Rebuilding apt's indexes from patches | |

## apt and the peer

| Entry | Subject | Superseded |
|---|---|---|
| [gateway-authentication](gateway-authentication.md) | Authenticating the gateway | |
| [verified-release-files](verified-release-files.md) | Verifying the peer's release file | |
| [shared-confirmation](shared-confirmation.md) | Confirming the state before a file is delivered or denied | |
| [withdrawn-candidates](withdrawn-candidates.md) | Keeping a package whose upgrade is withdrawn | |
| [plain-package-location](plain-package-location.md) | Where a plain package lies | |
| [apt-fallback-by-redirect](apt-fallback-by-redirect.md) | apt performs the fallback to servers | |
| [lists-ahead-of-the-mirror](lists-ahead-of-the-mirror.md) | Which release file apt gets | |
| [one-withdrawal-check](one-withdrawal-check.md) | One check for every delivery path | |
| [hook-in-a-chroot](hook-in-a-chroot.md) | The check before dpkg in a chroot without `/proc` | |
| [holds-on-lists](holds-on-lists.md) | Holds on apt's lists | |
| [apt-integration](apt-integration.md) | A wrapper method instead of rewritten sources | |
| [packaging](packaging.md) | The Debian package and its units | Rewriting of sources: [apt-integration](apt-integration.md) |
| [apt-pipelining](apt-pipelining.md) | Learning apt's download list early | |
| [first-update](first-update.md) | Shortening a new machine's first `apt update` | |
| [frozen-swarm](frozen-swarm.md) | Detecting a swarm that is behind its mirrors | |
| [peer-ownership](peer-ownership.md) | One owner for each of the peer's decisions | |
| [generation-switch](generation-switch.md) | What a generation switch waits for | Protection of files: [peer-ownership](peer-ownership.md) |
| [export-tree](export-tree.md) | Exporting a plain tree atomically | |
| [mirror-selection](mirror-selection.md) | Finding a mirror that has a new generation | |

## Network, CPU and memory

| Entry | Subject | Superseded |
|---|---|---|
| [connection-setup](connection-setup.md) | Small TLS handshakes | |
| [real-networks](real-networks.md) | Slow names, dead addresses, rejecting routers and PCP | |
| [nat-traversal](nat-traversal.md) | TCP hole punching against QUIC and libp2p | |
| [network-interruptions](network-interruptions.md) | Recovery from suspension, new addresses and captive portals | |
| [download-ownership](download-ownership.md) | What a download owns, and which download goes first | |
| [session-goroutines](session-goroutines.md) | Goroutines for each session against one polling loop | |
| [session-polling](session-polling.md) | Reading all sessions from one goroutine | **Whole entry**: [session-goroutines](session-goroutines.md) |
| [write-behind](write-behind.md) | Writing pieces outside the event loop | Blocking reads: [session-goroutines](session-goroutines.md) |
| [resume-reads-the-disk](resume-reads-the-disk.md) | Resuming a partial file after a failed write | |
| [peer-cpu](peer-cpu.md) | CPU and memory on the data path | Raw disk calls: [session-goroutines](session-goroutines.md) |
| [fresh-install-overhead](fresh-install-overhead.md) | Which bytes a fresh install receives | |
| [heap-growth](heap-growth.md) | Limiting the peer's heap | |

## Storage and formats

| Entry | Subject | Superseded |
|---|---|---|
| [export-output-only](export-output-only.md) | The export is output only | |
| [index-format](index-format.md) | The encoding of the index | |
| [catalog-staging](catalog-staging.md) | Committing a generation in small transactions | |
| [retired-entries-and-epochs](retired-entries-and-epochs.md) | Retired entries after a snapshot; recovery from a stolen key | |
| [store-commit](store-commit.md) | How a blob becomes durable | |
| [store-database-damage](store-database-damage.md) | Surviving a damaged bbolt file | |
| [aging](aging.md) | Costs that seemed to grow with age | Key blocks: [session-goroutines](session-goroutines.md) |
| [soak-findings](soak-findings.md) | What the soak and the size benchmarks found | |

## Origin and trackers

| Entry | Subject | Superseded |
|---|---|---|
| [checked-copies](checked-copies.md) | Counting only checked copies | |
| [server-progress](server-progress.md) | One definition of progress between servers | |
| [following-an-upstream](following-an-upstream.md) | `serve` treats no absence as final | |
| [unverifiable-claims](unverifiable-claims.md) | Claims that the receiver cannot verify | |
| [several-archives](several-archives.md) | One peer for each archive, behind one apt method | |
| [upstream](upstream.md) | `serve` and `join`: following an archive that somebody else owns | |
| [swarm-account](swarm-account.md) | Counting each peer's figures once, and limiting false ones | |
| [publish-cost](publish-cost.md) | A publish that costs its change | |
| [replicas](replicas.md) | When a replica counts | |
| [one-copy-publish](one-copy-publish.md) | A publish waits only for the copies that a majority needs | |
| [speed-after-0.3.0](speed-after-0.3.0.md) | The speed targets against 0.3.0, and what stands in the way of each miss | |
| [expiry-at-content-servers](expiry-at-content-servers.md) | What a node knows about an expiry that it has missed | |
| [countersigned-withdrawals](countersigned-withdrawals.md) | Withdrawals that outlive their signing key | |
| [second-rotation-of-a-day](second-rotation-of-a-day.md) | The epoch of a second rotation in one day | |
| [reverted-clocks](reverted-clocks.md) | Why a jump has no random gap | |
| [archive-directory](archive-directory.md) | The archive directory as a setting | |
| [hung-archive](hung-archive.md) | A hung archive blocks only its publish | |
| [consensus](consensus.md) | Paxos with generations as ballots, and why not Raft | |
| [roster-merge](roster-merge.md) | Ordering rosters, and catching up after a restore | |
| [publish-safety](publish-safety.md) | Detecting changes and surviving a crash in a publish | |
| [publish-time](publish-time.md) | The time to acknowledge a publish | |
| [suite-acceptance](suite-acceptance.md) | Accepting the suites that apt accepts | |
| [tracker-replication](tracker-replication.md) | How trackers share their source tables | |
| [tracker-throughput](tracker-throughput.md) | Answering 5,000 announces per second | |
| [tracker-all-cores](tracker-all-cores.md) | Locks for each file, admission, memory and replication, on recorded traffic | |
| [tracker-cpu](tracker-cpu.md) | Where a tracker's time goes; idle connections without goroutines; a restart of all trackers | |
| [tracker-admission](tracker-admission.md) | Admission of handshakes, and resumption of silent connections | |
| [fewer-announces](fewer-announces.md) | What a peer tells its tracker, and when | |

## Tests and benchmarks

| Entry | Subject | Superseded |
|---|---|---|
| [recorded-runs-after-0.3.0](recorded-runs-after-0.3.0.md) | Ten recorded fault runs | |
| [expected-failures](expected-failures.md) | A test for each known issue; two tests that timed out | |
| [replaced-tests-after-0.2.1](replaced-tests-after-0.2.1.md) | The check of every replaced test | |
| [upgrade-checks](upgrade-checks.md) | Fault schedules, upgrades, old state and systemd before 0.3.0 | |
| [independent-checks](independent-checks.md) | Attempts to break holds, fallback, replicas and guides | |
| [recorded-features](recorded-features.md) | Recorded histories with plain packages, `serve` and sites; promises without a rule | |
| [cost-of-0.2.1](cost-of-0.2.1.md) | What the fixes of 0.2.1 cost | |
| [storm-bytes-after-0.2.1](storm-bytes-after-0.2.1.md) | The spread of the reference storm's server bytes | |
| [ci-phases](ci-phases.md) | CI in three phases, with one runner | |
| [scenario-names](scenario-names.md) | Old and new names of the scenarios | |
| [old-release-tests](old-release-tests.md) | The tests of old releases | |
| [fault-testing](fault-testing.md) | The design of the fault schedules | |
| [fault-coverage](fault-coverage.md) | Why the fault schedules missed real faults | |
| [final-promise-check](final-promise-check.md) | Three checks of the promises before 0.2.0 | Remaining weaknesses: [fault-coverage](fault-coverage.md), [peer-ownership](peer-ownership.md), [roster-merge](roster-merge.md) |
| [power-loss-testing](power-loss-testing.md) | Power loss under real daemons | |
| [benchmark-testbed](benchmark-testbed.md) | Namespaces, shaped links and an emulated apt | |
| [benchmark-baselines](benchmark-baselines.md) | nginx and libtorrent on the same trace | |
| [baseline](baseline.md) | The first commit that benchmarks compare with | |
| [random-workloads](random-workloads.md) | Workloads whose shape the seed draws | |
| [production-benchmarks](production-benchmarks.md) | The production day, the wire time and the allowance | |
| [simulator-calibration](simulator-calibration.md) | Why the simulator overstated offload | |
| [parallel-simulator](parallel-simulator.md) | Simulating 50,000 peers | |
| [multi-host](multi-host.md) | Storms on separate machines | |
| [where-the-time-goes](where-the-time-goes.md) | Storms of 1,000 and 5,000 real peers, phase by phase | |
| [staggered-storm](staggered-storm.md) | Where the time of a staggered storm goes | |
| [large-swarm](large-swarm.md) | Thousands of real peers, with a restart of all trackers | |
| [early-measurements](early-measurements.md) | Capacity, longevity and storage figures of version 0.1 | |
| [measurements-before-0.2.1](measurements-before-0.2.1.md) | Storms, random workloads and other scenarios before 0.2.1 | |
| [measurements-after-0.2.1](measurements-after-0.2.1.md) | Storms, days and publishes of several commits after 0.2.1 | |
| [measurements-of-0.3.0](measurements-of-0.3.0.md) | Every run of that release, with its baselines and the invalid runs | |
| [scenario-library](scenario-library.md) | One library and one runner for the scenarios | |
| [leads-of-publishing](leads-of-publishing.md), [leads-of-store-and-deltas](leads-of-store-and-deltas.md) | Suspected bugs of 0.2.1, and their reproductions | |
