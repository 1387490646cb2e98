# A hedged transfer filled the disk

- **Found by:** the model tester `hedging`.
- **Symptom:** With `--min-free-space=30MB` on a disk of 100 MB, a slow file of 60 MB briefly left no free space.
- **Cause:** 90d2c1a staged a second copy, and only one was reserved.
- **Fix:** A hedged transfer reserves its copy (`File.ReserveCopy`), and evicts nothing for it.
- **Cost:** In a store without that room, a staged file stays on its slow mirror while that sends 16 KiB in 10 s, which falls short of E9. That is a known issue (`probes-late-slowdown-keeps-plain-mirror.py --full-store`).
- **Test:** `e2e/scenarios/hedging-second-copy-exceeds-space-limit.py`, `TestHedgedTransferReservesItsCopy`.
