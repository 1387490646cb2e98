# A retired file stayed out of the export after a transient read error

- **Found by:** a [lead](../leads-of-store-and-deltas.md) from reading the code; the script reproduced it.
- **Symptom:** A retired package left the store and the export after `EIO`. It returned to the store, but the export lacked it until the next publish or scrub.
- **Cause:** Only a removal from the store started a refresh of the export.
- **Fix:** The return of a file starts one too.
- **Cost:** None.
- **Test:** `e2e/scenarios/export/readable-file-enters-export.py`.
