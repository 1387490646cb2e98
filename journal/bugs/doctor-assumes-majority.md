# `doctor` at the origin misjudged the trackers

- **Found by:** the model testers `operator` and `operator2`.
- **Symptom:** It reported a majority while a restarted voter could not vote, and blamed the trackers for a revoked signing key.
- **Cause:** It used a result of up to a minute ago, and had no check of the key.
- **Fix:** It runs the first phase of a vote, and the origin's own check of its key.
- **Cost:** One round to the voters, and 5 s without a majority.
- **Test:** `doctor-reports-voter-without-votes.py`, `doctor-reports-revoked-signing-key.py`
