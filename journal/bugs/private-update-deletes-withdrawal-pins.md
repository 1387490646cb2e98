# An update of private lists deleted the pins

- **Found by:** a model tester.
- **Symptom:** After an update with other lists in `APT_CONFIG`, the system's next upgrade failed as a whole.
- **Cause:** The hook read those lists, but wrote the system's pins.
- **Fix:** It does nothing unless the lists are the system's.
- **Cost:** Two runs of `apt-config` if `APT_CONFIG` is set.
- **Test:** `e2e/scenarios/withdrawal/pins-survive-other-update.py`.
