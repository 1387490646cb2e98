# A replica did not wait for its confirmation just after a cut

- **Found by:** reading, and then a model tester.
- **Symptom:** For up to 4.9 s it delivered a withdrawn file, although every server answered.
- **Cause:** For 7 times the duration of a failed query, its requests did not wait for the next.
- **Fix:** They always wait, as at a gateway. The origin still does not, because it signs the withdrawals itself, and silent trackers would slow every fallback.
- **Cost:** While both the trackers and the origin drop its packets, each request waits up to 0.7 s.
- **Test:** `withdrawal/replica-confirms-after-cut.py`
