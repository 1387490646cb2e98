# A start after a kill during the previous start found `store.db` locked

- **Found by:** the model tester `maintainer`.
- **Symptom:** The origin exited once with "store.db: directory is in use by another process".
- **Cause:** bbolt locks the descriptor that it maps, and `Open` moved the lock to another descriptor only afterward. After a kill in between, the lock lasts as long as the mapping, which can outlive the process. A kill at that `mmap` repeated the error in every run; a kill after the start did not. A forked child is ruled out, because it would also hold the state directory's lock.
- **Fix:** An open database holds a shared lock, so an exclusive one means an unfinished `Open`. `Open` waits up to 30 s for an exclusive lock to end, and still refuses a shared one at once.
- **Test:** `TestOpenWaitsForTheMappingOfAProcessKilledDuringOpen`
