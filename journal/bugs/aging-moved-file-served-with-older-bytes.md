# A file that moved to an unloaded section was served with older bytes

- **Found by:** the model tester `aging`, by reading.
- **Symptom:** A peer answered a live pool path with the content of an earlier generation.
- **Cause:** The path had left a loaded section, so the peer found only its retired entry.
- **Fix:** A retired entry is the answer only after the peer has loaded the sections in which the path may be live, as for an unknown path. By-hash paths need no check. **Cost:** a request for a retired pool file whose name tells no architecture loads every section.
- **Test:** `e2e/scenarios/store/moved-file-has-current-bytes.py` (also `--unconventional-name`)
