# A source that was added while lists were ahead had no index

- **Found by:** the model tester `break-trust2`.
- **Symptom:** After a new `deb-src` line or architecture, the index was empty, or the update failed.
- **Cause:** Only the start of that state checked the selected indexes.
- **Fix:** The hook before the update checks those that the record lacks, and returns to the mirror unless the peer confirms them.
- **Cost:** One more `apt-get indextargets` in each update while lists are ahead.
- **Test:** `e2e/scenarios/apt/source-added-while-ahead-gets-its-index.py`
