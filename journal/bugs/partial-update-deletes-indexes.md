# An update of another source deleted the archive's indexes

- **Found by:** a model tester.
- **Symptom:** With lists ahead and the origin down, apt then said "Unable to locate package" until a full update.
- **Cause:** The return to the mirror assumed that the update downloads the suite.
- **Fix:** The lists are [saved, and restored](../lists-ahead-of-the-mirror.md#an-update-that-omits-the-suite) if it has not.
- **Cost:** One run of `apt-config` after each update.
- **Test:** `apt/update-of-one-source-keeps-other-lists.py`
