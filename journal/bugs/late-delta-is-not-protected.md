# `clean` or a restart lost the late deltas of a reported package

- **Found by:** the model tester `history`.
- **Symptom:** With the servers down, the repeated upgrade exited 100.
- **Cause:** Only the catalog protected content, and the results were only in memory.
- **Fix:** The resolver saves its results before the report, and answers for their protection.
- **Cost:** One durable write for each batch of results that a plain package uses.
- **Test:** `plain/late-delta-of-plain-package-is-kept.py`, `latedelta/stored_test.go`.
