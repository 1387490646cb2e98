# A thief's head with an unusable index ended publishing for good

- **Found by:** the model tester `core2`.
- **Symptom:** After a commit of a garbage snapshot, or of none, every publish failed with "recover the index", also after the recovery from the theft.
- **Cause:** The new epoch started only from the accepted head's index. Only an index that the trackers had lost could be skipped.
- **Fix:** If a recovery from a theft lies between the head and the key's epoch, every failure to load the index counts as its loss, except a voter that does not answer. The publish builds on the catalog's own generation. Listing the permanent errors instead would miss some that a thief can cause.
- **Cost:** If a restored origin's disk fails during that load and then recovers for the same publish, the retired paths that only that index lists end.
- **Test:** `theft-recovery-survives-unusable-head.py`
