# A hard-link copy of an export of 0.2 was accepted

- **Found by:** a model developer, by reading.
- **Symptom:** The first export deleted the operator's files in it.
- **Cause:** A tree without an identity file counted as the peer's own if it shared inodes with the state directory.
- **Fix:** The tree must also be [written in place](replica-linked-snapshot-is-deleted.md). A comparison of link counts was tried first, and failed.
- **Test:** `e2e/scenarios/export/linked-copy-is-preserved.py`
