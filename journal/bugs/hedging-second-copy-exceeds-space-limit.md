# A hedged transfer filled the disk

- **Found by:** the model tester `hedging`.
- **Symptom:** With `--min-free-space=30MB` on a disk of 100 MB, a slow file of 60 MB briefly left no free space.
- **Cause:** 90d2c1a staged a second copy, and only one was reserved.
- **Fix:** A hedged transfer reserves its copy (`File.ReserveCopy`), and evicts nothing for it.
- **Cost:** A store without that room needs [a dry run](probes-late-slowdown-keeps-plain-mirror.md) to leave a slow mirror.
- **Test:** `e2e/scenarios/transfer/second-copy-respects-space-limit.py`, `TestHedgedTransferReservesItsCopy`.
