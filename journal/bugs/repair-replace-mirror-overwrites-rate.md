# `replace-mirror` overwrote a listed mirror's rate

- **Found by:** an earlier lead, which the model fixer `repair` reproduced.
- **Symptom:** Replacing an unlimited mirror with one that was already listed removed the limit of the latter.
- **Cause:** The command always gave the new URL the old one's rate.
- **Fix:** It cannot keep both rates, so it refuses a listed URL and names `remove-mirror`.
- **Test:** `e2e/scenarios/cli/replace-mirror-keeps-rate.py`.
