# One mirror error made nala fail until the mirror synchronized

- **Found by:** a model tester.
- **Symptom:** `nala upgrade` got 404, also after its own update.
- **Cause:** Lists go ahead during an outage of the mirror even beside nala, and that was no reason to return.
- **Fix:** It is one now.
- **Cost:** While the mirror is down, each update on such a machine requests every release file once more.
- **Test:** `apt/nala-upgrades-after-mirror-outage.py`
