# An export adopted an operator's file below `by-hash/`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the loss of the state directory, `clean --all` deleted it.
- **Cause:** Every unlisted by-hash path was taken for an index, whatever its content.
- **Fix:** It is preserved unless its name is its SHA-256 hash, or a digest in another algorithm's directory.
- **Cost:** None.
- **Test:** `e2e/scenarios/export/operator-by-hash-file-is-preserved.py`
