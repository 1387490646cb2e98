# Fault testing

The five promises span every package, and each package's tests mock its neighbors. So the question was
how to observe the whole system under overlapping faults, without a test switch in the daemon.

## Options

| Need | Chosen | Rejected |
|---|---|---|
| Oracle | Rules over a recorded history and the hashes of each published directory | A linearizability checker: peers may lag, so the model would be a monotonic register, which two nested loops check. |
| Partitions | A namespace per node, nftables on the routers | TCP proxies: trackers give out the addresses that they observe, so peers would bypass them. |
| Clock jumps | `go build -overlay` adds an offset from a mapped file to `time.Now` | libfaketime (Go bypasses libc); time namespaces (no wall clock); an injected clock (changes the product). |
| Misbehaving peers | Mock peers with their own frame codec | A flag in the daemon. |
| "Not fetched again" | Frequent listings, mirror requests after a restart, and an offline read after a final crash | Any mirror request after completion: a partition can deliver an old request arbitrarily late. |

## Defects found

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| Publishing stopped forever (2 of the first 10 schedules) | Of three voters, one was lost and another restarted. It cannot catch up without the lost one, and `replace-tracker` required a voting majority. | Require a majority of readable disks. | `LostTrackerIsReplacedWhileTheOthersWaitForIt` |
| Every peer showed an older archive under a higher generation | A second or restored origin lacks the published `InRelease`, and skipped the `Date` check. | A Release entry's modification time is its `Date`. | `OlderDateIsRefusedByAnOriginThatLacksThePublishedContent` |
| No upgrade within 2 minutes while all mirrors hung in the body | Each index object waited 10 s on each mirror, about 45 s per fetch round, although the origin worked. | Bypass the mirrors after two stalls. The same schedule's phase then took 40 s. | `NoFaultCostsATimeoutOnEachMirrorWhileTheOriginWorks` |
| A peer panicked at its start | The store's rebuild reported a corrupt file before the exchange existed. The origin had the same defect. | Do not forward removals without a key. | Fault `bit-rot-without-database` |
| A restart after `SIGKILL` found `catalog.db` locked | bbolt's lock lasts as long as the mapping, which can outlive the process. | Lock an unmapped descriptor. | Every schedule's final crash |
| Senders of forged heads were not banned | Only their session was closed. | Ban on a bad signature. | Fault `mixed-misbehavior` |

Reading the code against the list of limits found four more: a session message of empty nested messages
decoded to dozens of times its size; unsolicited 4 MiB piece hash lists were buffered; a neighbor could request 10,000
signature checks a second; and one address could hold all of the origin's connections.

## Mistakes in the runner

- The first schedules drew 15 faults over 15 s. Server faults overlapped so much that some schedules finished no
  upgrade during their faults, and passed without testing anything. Each round now starts just after an acknowledgement.
- A fixed 4 s publish timeout killed every publish on a host with a load average of 600. It now doubles.
- Creating namespaces concurrently cost 31 minutes of system time in a 4.6-minute run: writes to `ip_forward` and
  `addr_gen_mode` spin on the kernel's routing lock. Only routers make such a write now.
- Seeds 239 and 350 deadlocked: one fault had stopped two trackers and waited for a third, whose replacement needed
  those two. A fault now locks all its targets first, and both seeds pass.

## Review of the changes that eased the runner

A model that wrote none of the runner reviewed three commits. None changed a checker rule, a 2-minute limit or the peer share,
and none hid a known violation. But **none left the test as strict**: each removed stress.

| Commit | Stricter | Less strict |
|---|---|---|
| 1440df0, weights | More generations are in transit during faults. | Most origin and tracker faults have 0.4 times the weight. |
| 3da1323, rounds | A publish must succeed between rounds. A second origin or an old disk lasts long enough to meet a publish. | The swarm recovers after every five faults, and most faults last up to 3 s instead of 8 s. |
| 68965e0, slow hosts | | Fewer publishes, fewer of them killed, and disk faults on 2 peers instead of 6. It followed failing runs, although the killed publishes were the runner's mistake: nothing promises a publish within 4 s. |

Reverting would lose the stricter parts, so `--dense` restores the stress beside them. It also draws server faults
of up to 8 s, of which the first runner limited four in five to 2 s. CI runs one such schedule.

| Mean of seeds 1 to 1,000, 30 peers | Rounds | Dense |
|---|---|---|
| Origin and tracker faults | 5.1 | 7.9 |
| Overlapping pairs of them | 2.5 | 13.4 |
| Peers with a disk fault | 1.5 | 2.4 |
| Fault duration | 2.3 s | 4.2 s |

## Runs

| Seeds | Host | Result |
|---|---|---|
| 1 to 21, 20 at once, interrupted | 32 cores at a load average of 600 | Eight passed, and eight failed because no publish was acknowledged in 2 minutes. In the four that were examined, the origin's disk was FUSE, on which a publish took 45 s or more. The same seeds pass below. |
| 1 to 204 | 12 x 8 cores | All passed. With mirrors that hang before their headers, the upgrade took 60.6 s. |
| 205 to 402 | 9 x 8 cores | 196 passed; two met the runner's deadlock. |
| 1001 to 1024, 20 peers, race detector | 3 x 8 cores | All passed. |
| 1 to 204, after unanswered probes count toward the mirror bypass | 12 x 8 cores | All passed. The 60.6 s became 27.9 s (one schedule; the build had other changes too). |
| Dense, 1 to 60 | 12 cores of a host at a load average of 100 to 200 | All passed at the first attempt. Recovery took up to 48.9 s (seed 59). |
| Dense, 61 to 72, at c9cc547 | The same cores | All passed. Recovery took up to 36.3 s. |

Still slow: mirrors that stall in the body cost each peer two 10 s timeouts before it uses the origin, because
pieces in flight from a server are not requested from neighbors as well.
