# The export deleted an operator's copy of a published file

- **Found by:** the model tester `operator`.
- **Symptom:** A copy at another path, or over a listed path, was deleted instead of preserved.
- **Cause:** Any file whose content was stored counted as the peer's.
- **Fix:** A file is the peer's only as a link into the store, or if its path and content match a signed entry. Withdrawn content is still deleted anywhere.
- **Cost:** One catalog lookup for each unlinked file of a scan.
- **Test:** `operator-copy-in-export-is-preserved.py`
