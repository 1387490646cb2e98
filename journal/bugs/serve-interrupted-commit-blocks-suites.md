# A stop between the commit and the record blocked every other suite

- **Found by:** the model tester `operator2`.
- **Symptom:** Each publish was refused with "older than the published", until the upstream answered for the interrupted suite.
- **Cause:** The next start trusted the older record.
- **Fix:** The record is rebuilt from the generation ([decision](../following-an-upstream.md)).
- **Cost:** None beyond that rule.
- **Test:** `serve/restart-during-publish-keeps-suites-independent.py`.
