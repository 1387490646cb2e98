# With several indexes and a lagging mirror, `apt update` failed with ENOSPC

- **Found by:** the model tester `lowspace`.
- **Status:** Fixed while the origin supplies the indexes, and otherwise open. Release 0.2.0 does not have it.
- **Symptom:** With room for 1.8 times three indexes, the update failed where stock apt succeeded.
- **Cause:** After the mirror's failure, the method accepted each uncompressed index that fitted twice. That ignored apt's pending copies
  and the indexes still to come.
- **Fix:** If the method has declined the uncompressed index and the mirror fails, it asks the origin for the compressed one before the peer.
- **Cost:** Such a machine downloads whole compressed indexes from the origin, and waits 0.8 s for a silent origin.
- **Still open:** If the origin is down, busy, or http for an https source, only the peer's uncompressed index remains, and apt copies it.
- **Test:** `e2e/scenarios/apt/several-indexes-fit-on-disk.py`. Its variant `--stopped-origin` is an expected failure.
