# A compromised replica could add figures to the report

- **Found by:** a model tester.
- **Symptom:** The origin took the invented hours of its copy.
- **Cause:** The copy was not authenticated.
- **Fix:** The origin signs it, and includes its certificate, so an origin that is rebuilt with a rotated key of the same epoch still accepts it. A replayed earlier copy adds nothing.
- **Cost:** One hash and one signature for each hourly copy.
- **Test:** `replica/replica-cannot-replace-report.py --inflated`, `TestRecordVerifiesOnlyUnchangedAndInItsEpoch`
