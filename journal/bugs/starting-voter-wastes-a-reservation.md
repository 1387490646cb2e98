# A fault-free first publish skipped generation 1

- **Found by:** `TestFaultFreePublishesHaveConsecutiveNumbers`, in 1 of 120 runs.
- **Symptom:** The first head had generation 2.
- **Cause:** A starting voter's catch-up copied the running reservation. The voter then refused that same request, and the proposer reserved again.
- **Fix:** The proposer counts such a refusal only after the voters that answered the previous phase.
- **Test:** `TestFaultFreePublishesHaveConsecutiveNumbers`, 1,000 runs with `-race`
