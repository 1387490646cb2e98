# A plain mirror that slowed down late kept the file

- **Found by:** the model tester `probes`.
- **Symptom:** Without an origin or piece hash lists, a package of 6 MB stayed on a mirror that fell to 4 kB/s after 600 kB, beside a fast one.
- **Cause:** A change of mirror discarded the staged bytes before the next mirror's rate was known. Each condition that limited this loss (512 KiB, an untried candidate, a successful probe) left a case without any change.
- **Fix:** One rule replaces them: a slow staged transfer continues, and a hedged transfer from another mirror runs beside it (`internal/transfer/mirror/hedge.go`).
- **Cost:** A second staged copy meanwhile, [if the store has room](hedging-second-copy-exceeds-space-limit.md). On a downlink under 26 kB/s, a useless hedged transfer shares the link for 10 s: once a minute with two mirrors, and twice in 10 minutes with more. Ordinary transfers have 47 slots instead of 48.
- **With a full store:** The file stayed on the slow mirror (`--full-store`). The hedged transfer is now a dry run that only hashes the file; if it succeeds, its mirror replaces the slow one and sends the file again. A short sample would mistake a burst for a fast mirror.
- **Test:** `e2e/scenarios/transfer/late-slowdown-leaves-plain-mirror.py`. `TestLateSlowdownKeepsUnverifiedBytesUntilAnotherMirrorDelivers` replaces `TestLateSlowdownDiscardsNoUnverifiedBytes`, which required the bug.
