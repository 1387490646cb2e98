# A restored `serve` dropped a release that its keyring did not verify

- **Found by:** the model tester `break-serve`.
- **Symptom:** After a change of the upstream's key, a restore removed a suite, and a return to a snapshot published an older release over a fix (a regression).
- **Cause:** The generation's release counted only if today's keyring verified it, and the record could replace it whatever its Date.
- **Fix:** Such a release stays in the generation, without entering the record ([decision](../following-an-upstream.md)).
- **Cost:** A release that a thief forged stays until the upstream's next release or the recovery. Each start reads the suite's indexes again while it is unverified.
- **Test:** `serve/restored-serve-survives-upstream-key-change.py` (also `--snapshot`).
