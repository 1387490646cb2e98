# `serve` did not notice three changes by its operator

- **Found by:** a model-run [independent check](../independent-checks.md#serve-join-and-the-report).
- **Symptoms:**
  1. `publish DIR` replaced the swarm's archive. `serve` did not restore it, and `doctor` still called the upstream's release published.
  2. After a withdrawal, a new release and `--undo`, the file stayed retired until the suite's next release, which can take months.
  3. A suite was deselected, and later selected while the upstream lacked it. Every other suite then failed with `link ...: no such file`.
- **Cause:** The follower took its records for the content of the generation and of its own copy. Each command broke that assumption.
- **Fix:** `serve` refuses `publish`. An undo makes the next check publish. A deselected suite loses its record before its files.
- **Rejected:** Publishing again after each foreign generation. A foreign release with a later `Date` would block its suite.
- **Test:** `serve/generation-matches-upstream.py` and its two variants.
