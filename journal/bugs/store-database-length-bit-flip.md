# A damaged overflow count exhausted memory

- **Found by:** the model tester `store`.
- **Symptom:** A flipped bit in the free list's page header grew a peer beyond 1 GB.
- **Cause:** bbolt frees overflow pages one by one, and only a free page ends that loop.
- **Fix:** Each write transaction first checks the pages that follow the last free page.
- **Cost:** Those page headers are read in each transaction.
- **Test:** `e2e/scenarios/store/database-survives-length-bit-flip.py`.
