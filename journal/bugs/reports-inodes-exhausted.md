# A peer without free inodes evicted nothing

- **Found by:** a model tester, from public bug reports.
- **Symptom:** The peer stayed on its generation although it stored retired files.
- **Cause:** The store counted only free bytes.
- **Fix:** It evicts to keep a twentieth of the inodes free, at most 1,024.
- **Cost:** Packages are refused within that reserve.
- **Test:** `e2e/scenarios/store/peer-survives-inode-exhaustion.py`.
