# The last resort sent cacheable requests to a mirror without `HEAD`

- **Found by:** the model tester `break-store`.
- **Symptom:** About 25 plain requests for a missing package. The fix of the last resort caused it.
- **Cause:** Status 405 counted as presence.
- **Fix:** That probe is repeated as a `GET` of one byte, with the same query.
- **Cost:** None.
- **Test:** `last-resort-sends-no-cacheable-miss.py`
