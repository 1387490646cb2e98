# The command that `join` prints ignored the owner's limits

- **Found by:** the model tester `fleet`.
- **Symptom:** A named peer uploaded despite `sharing = "off"`. The default archive's command lacked `--state-directory`.
- **Cause:** It omitted the machine's configuration.
- **Fix:** It has the unit's flags.
- **Cost:** None.
- **Test:** `joined-peer-inherits-sharing.py`
