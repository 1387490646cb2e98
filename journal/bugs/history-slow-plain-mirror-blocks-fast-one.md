# A slow mirror without piece hash lists blocked a fast one

- **Found by:** the model tester `history`.
- **Symptom:** Without an origin, a package of 6 MB stayed on a mirror that sent 4 kB/s, beside an idle fast one.
- **Cause:** The preferred rate applied only to responses with a piece hash list.
- **Fix:** It also applies to a staged file of over 128 KiB, until half of it or 512 KiB has arrived. A mirror that misses it counts as slow, not as stalled, so a slow downlink suspends the rule after two mirrors.
- **Cost:** A change of mirror discards the staged bytes: on a downlink under 26 kB/s, about 20 s in each 10 minutes, and nothing [unless another mirror has the file](outage-slow-plain-mirror-restarts-every-file.md). To bound that loss, a response that slows down later stays on its mirror while it sends 16 KiB in 10 s.
- **Superseded by:** [hedged transfers](probes-late-slowdown-keeps-plain-mirror.md).
- **Test:** `e2e/scenarios/transfer/slow-plain-mirror-yields-to-fast-one.py`, `internal/transfer/mirror/unverified_test.go`.
