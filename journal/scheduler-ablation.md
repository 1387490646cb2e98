# Scheduler ablation

Each row disables one rule in the simulator, on 16 unused seeds (101 to 116) of random workloads with 120 peers and of the
reference storm with 100. The figures are geometric means relative to the full policy, at a commit in the middle of
the [redesign](scheduler-redesign.md). **The first row changes only a random draw**, so compare the others with it: the noise is about 4%.

| Rule | Random p99 | Storm p99 | Storm server bytes | Other evidence | Decision |
|---|---|---|---|---|---|
| None | 0.96 | 0.98 | 1.02 | | |
| Stall bonus | 0.96 | 0.98 | **1.32** | | kept |
| Rarity bonus | 0.97 | **1.05** | **1.14** | | kept |
| Supply time | 0.96 | 0.98 | **1.08** | | kept |
| Relays for uplink | 0.95 | **1.06** | 1.05 | | kept |
| Relays for NATs | 1.00 | 1.00 | 1.00 | Random server bytes **1.13** | kept |
| Outcomes of hole punches | **1.01** | 1.00 | 1.00 | | kept |
| Short stall time for the last bytes | **1.03** | 0.99 | 1.00 | | kept |
| Size rank | | | | Storm p50 **1.34** (6 seeds) | kept |
| Remaining bytes | | | | p99 1.05 (12 random seeds), 1.04 (6 storms) | kept |
| Priority noise; load penalty | 0.94; 0.92 | 0.99; 1.00 | 1.01; 1.03 | Both, 1,000 peers, 4 seeds: p99 1.05, bytes 1.13 | kept |
| Admission of first copies | 0.94 | 0.98 | 1.01 | 1,000 peers: p99 1.02, bytes 1.16 | kept |
| Decay of the expected supply | 0.94 | 1.00 | 0.98 | Hard seeds 1.04 | removed, then restored |
| Timeout of the last pieces | 0.97 | 1.00 | 1.00 | One trace | removed, then restored |
| Discount for accepted bytes | 0.92 | 0.99 | 1.02 | | removed |
| Bonus for blocked sources | 0.95 | 1.00 | 1.00 | | removed |
| Halved priority for scarce pieces | 0.94 | 0.98 | 0.99 | | removed |
| Preference for fast forwarders | 0.96 | 0.99 | 0.99 | 1,000 peers: 1.00 | removed |
| Age at the origin | 0.96 | 0.99 | 1.02 | | removed |
| Scarce piece bonus | 0.93 | 1.00 | 0.97 | p50 1.08 and 1.04 | kept, no clear gain |
| Earlier extended level | 0.98 | 0.99 | 1.01 | | kept, no clear gain |
| Popularity at the origin | 0.98 | 0.99 | 1.01 | | kept, no clear gain |
| Mirror miss at the origin | 0.93 | 1.00 | 0.99 | Seeds with a slow origin | kept, no clear gain |
| Resend for peers behind NATs | 0.99 | 1.00 | 1.00 | | kept, no clear gain |
| Forwarding limit of a lease | 1.00 | 1.00 | 1.00 | | kept, no clear gain |
| More sources for an upgrade of few files | 0.95 | 1.00 | 1.00 | | kept, no clear gain |
| Credit limit after a decline | 0.97 | 0.98 | 1.00 | | kept, no clear gain |

The last eight do not meet the rule that a gain must exceed the noise. Several date from storms of thousands of peers, which
were too slow to ablate on 16 seeds. The LAN and site rules, the pacer and most constants of the speed floor were not ablated.

The twelve rules that the review found useless were removed without a new measurement, except for the timeout of the last pieces
and two of the tracker's: its uplink weight and its exception for few holders.
