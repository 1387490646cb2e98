# Relayed and cached copies in a storm

**Problem.** With half of the peers behind firewalls that defeat hole punching, peers receive 1.2 times the demand. The target is 1.08.
Headers and acknowledgements alone are about 8%, so only the piece bytes can meet it.

Simulated `firewall-storm`, 100 peers. With each rule switched off in turn on seeds 1 to 6, cached copies were 29 of 74 relayed MB, and relays for speed 25.
Asking for a quarter as many relays across NATs saved 3 MB.

| Change, seeds 1 to 8 | Relayed / demand | p99, s | `storm`: p99, s, 24 seeds | `production-day`, 150 peers, 4 seeds: server; relayed MB |
|---|---|---|---|---|
| None | 5.6% | 24.6 | 25.1 | 404; 873 |
| **No cached copy while half of the neighbors download** | 4.0% | 24.3 | | 415; 760 |
| The same from a third | 3.6% | 24.3 | 1% less, on 16 seeds | 421; 728 |
| That, and no relay for a file that needs under 3 uplinks (commit 93db0ef0) | 2.2% | 23.7 | 25.5 | 418; 736 |

**Decision.** The second row. Duplicates are under 1%, so the piece bytes are about 1.05 times the demand. It costs 2.5% of the compressed day's server bytes, whose limit is 680 MB.
Fewer relays would help this storm, but they lengthen the p99 of the reference storm, which is the main measure. [speed-after-0.3.0.md](speed-after-0.3.0.md#firewalls) has real runs.
