# If the peer and apt's lists share a small file system, every update fails

- **Found by:** the model tester `lowspace`.
- **Status:** Open. Release 0.2.0 has it too.
- **Symptom:** With room for 1.3 to 2.1 times an index, `apt update` fails with ENOSPC. Stock apt needs 1.1 times, and 2.5 times suffices.
- **Cause:** The peer stores the uncompressed index before the method declines it, and keeps it, so apt's own list no longer fits.
- **Not tried:** The peer could answer 507 for an index that it has not stored and that does not fit three times. The repeated request after
  a mirror's failure would need an exemption, and a switch's fetch of used indexes the same check. That changes the path of every update.
- **Test:** `e2e/scenarios/apt/peer-index-fits-on-disk.py`, as an expected failure.
