# A restart of the system bus ended the metered pause

- **Found by:** the model tester `fleet`.
- **Symptom:** The peer uploaded for up to 30 s.
- **Cause:** A lost connection was reported as unmetered.
- **Fix:** The last answer outlasts the connection.
- **Cost:** The end of a metered connection is noticed up to 30 s late after such a restart.
- **Test:** `metered-pause-survives-bus-restart.py`
