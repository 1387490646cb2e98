# An administrator's pin precedes those of a withdrawal

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** The update said that the package stays, but the upgrade failed.
- **Cause:** apt reads `/etc/apt/preferences` first, and the first matching pin applies.
- **Open:** The update now says that the upgrade will fail. Only an edit of that file, or a high pin on the installed version, could precede it; both were [rejected](../withdrawn-candidates.md#options) without a trial.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-keeps-upgrades-beside-own-pin.py`
