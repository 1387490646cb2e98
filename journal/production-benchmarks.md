# Benchmarks for offload

## Problem

The reference storm has slow mirrors, so it hid that 0.2.1 relieves the mirrors least when they are fast: on today's links
servers sent 60 to 88% of the demand. No scenario had prefetch beside waiting clients, and no report said whether the
limit of server bytes held once the speed floor had taken its share.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The length of a day | The same trace for real processes and the simulator, with publishes 30 s apart by default. | 600 s in the simulator alone, as the prototype had. Its figures could not be checked against anything. |
| A daemon that is ahead of apt | `Machine.PeerGeneration`. An always-online machine follows every generation, and with prefetch stores what it would have prefetched. | Holding every machine at apt's generation until the first publish, as the prototype did. That starts the day with an index storm that no real day has. |
| Timers | Omitted. | The prototype marked 70% of the upgrades as unattended, but the product cannot tell, and the speed floor covers all. |
| Compulsory bytes with prefetch | They include the files that peers prefetch and no client requests before the trace ends, and the report gives that part (up to a fifth in a day). | Clients' files only. A day would be charged for the first copies that the next day uses. Demand stays the clients' alone. |
| Disk space | Packages that never change and are never requested shrink to 1 kB, and retired stored files are dropped. No transfer reads either. | A smaller archive, which would change the demand. |
| The origin's copies to replicas | nftables counters of the packets among the origin and the replicas, at the sender, because its interface also counts the packets that its uplink drops. A replica that was not in the majority gets the rest of its copy from the other one, which once added 55 MB to 82 MB. | The replicas' status, which is not counted outside the product; their interface counters, which include the peers' acknowledgements. |

## Wire time

In ten simulated reference storms (seeds 8101 to 8110), headers and acknowledgements added 8% to the uplinks' bytes, and
control messages and relays 3%. Accounted for from those runs' counters, the mean wire time was 17.5 s. The formula
uses the trace alone, so that a wasteful scheduler cannot raise its own limit, and gives 17.4 s. It credits the
servers with twice the compulsory bytes. With one copy, the limit would be about 0.3 s more lenient.

## Allowance

The exact allowance is a maximum flow from uplinks over time to files and deadlines. That is too slow for 50,000 peers, so the
allowance is the larger of two relaxations. Both are lower bounds, so the limit is never more lenient than its definition.

1. Each job has the sources of its files to itself. Hall's condition is tried on the sets of files with the least capacity.
2. Every peer has every file, and the uplinks that can reach a class of machines act as one link. Earliest deadline first is then optimal.

Neither charges latency or slow start. With a floor of 1.25 x stock apt + 1 s and a rare file on a 1 Gbit/s downlink, the
product cannot learn in time that a holder is fast enough, so it takes more from mirrors than this allows: on
`production-day` with 50 peers, the allowance was 31 MB and the reason `rare_file` had 230 MB.
