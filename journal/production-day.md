# Server bytes of a day

## Problem

With 80 real peers, servers sent 357 MB against a limit of 219 with prefetch, and 503 against 328 without. A temporary log recorded for each download its
holders, blocked sources and other downloaders at the tracker's first reply, and its server bytes by reason.

## Cached copies

Most repeated bytes were for files of 1 MB or more with 0 to 3 connectable holders, often slow or about to leave. A peer that completes such a file now has
neighbors cache it until it has 5 sources. Simulated with 200 peers on seeds 8101 to 8108, that alone lowered the server bytes from 796 to 662 MB without
prefetch, and from 357 to 322 MB with it. Peers relayed 730 and 580 MB more, of a demand of 5,685 MB.
