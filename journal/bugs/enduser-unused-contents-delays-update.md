# Every switch downloaded an index that apt had requested once

- **Found by:** the model tester `enduser`.
- **Symptom:** With a Contents target, `apt update` took 12.2 s and 20.75 MB, against 0.5 s for stock apt.
- **Cause:** Every requested index stayed required for 30 days, although apt uses pdiffs after its first update. The names of pdiff patches also counted toward the limit of 512 used indexes.
- **Fix:** A compressed index with pdiffs is not required. Patch names are not recorded, and those recorded earlier are deleted.
- **Cost:** A client without pdiffs waits for such an index on request.
- **Open:** An index without pdiffs stays required for 30 days (`--removed-target`). No fix was tried: the peer cannot tell it from the index of a client that updates rarely.
- **Test:** `e2e/scenarios/enduser-unused-contents-delays-update.py`.
