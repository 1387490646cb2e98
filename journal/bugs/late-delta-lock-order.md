# The resolver of late deltas had two lock orders

- **Found by:** the model tester `review`, by reading.
- **Symptom:** None observed.
- **Cause:** `HandleSwitch` read the catalog with its mutex held, and readers take that mutex inside a transaction. A remap of the database could have blocked all three.
- **Fix:** It reads the catalog without the mutex.
- **Cost:** None.
- **Test:** None: the deadlock needs a remap, which the large initial mapping prevents.
