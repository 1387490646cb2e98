# Spreading first copies over the origin and its replicas

**Problem.** The scheduler had one session with the origin, which sends each piece once. Replicas must share that work, and replace a destroyed origin.

| Option | Judgment |
|---|---|
| Replicas as ordinary holders | A holder ends leases and origin access, and its bytes would count as saved. Not built. |
| One random server for each peer | Each server would send its own first copy of every file. Not built. |
| The tracker names the server | Needs new messages, and fails with the trackers. Not built. |
| **One server for each file, by rendezvous hashing** | Chosen. No message changes, and old peers keep using the origin. |

`simulate --peers 250 --mirror-sync-delay 1h`, p99 in seconds and MB from the content servers and trackers, before the fix below:

| Seed | Origin alone | Two replicas | Two replicas, origin destroyed |
|---|---|---|---|
| 11 | 18.1; 31.0 | 17.8; 32.2 | 19.8; 28.7 |
| 12 | 16.5; 25.3 | 16.2; 28.7 | 16.5; 29.0 |
| 13 | 46.8; 79.8 | 41.7; 121.8 | 45.2; 118.2 |
| 14 | 15.9; 39.8 | 15.8; 38.9 | 16.2; 43.8 |

Seed 13 has a slow swarm, and takes more second copies once the servers have three times the capacity; that cause is inferred, not measured.
With six real peers, the three servers sent 12.0, 13.5 and 10.5 MB of 36.0 MB.

**What failed.** A server counted as silent after 2.5 s without a message from it. But it probes only a subscriber that is itself silent, so a peer
that kept sending left a working server, and a second one sent the file again: 11.3 MB instead of 7.6 MB on one seed. Silence now counts from the peer's last message too.

## Mirrors and desktops

An export of 120 MB took 2 s alone, and over 30 s beside one desktop, which had taken the lease.

| Rule for asking a content server for every piece | Export |
|---|---|
| A remote ordinary peer has offered this file | 34 s: the desktop was on the LAN |
| Any ordinary peer has offered this file | 14 s: the desktop offers one file at a time |
| **The mirror has an ordinary neighbor, and the file has taken 0.7 s** | 4 s |

Mirrors therefore take their copies from the content servers' idle capacity, as rsync would, and share among themselves only what those cannot send in time.
