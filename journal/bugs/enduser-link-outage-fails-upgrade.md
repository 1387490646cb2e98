# A link outage of 20 s failed an upgrade

- **Found by:** the model tester `enduser`.
- **Symptom:** apt exited 100 with "Network is unreachable", while stock apt kept its connection and finished.
- **Cause:** The peer's 503 after 8 to 16 s was final, and the stock method could not open a new connection.
- **Fix:** The peer marks the 503 of a cut-off. After an interrupted transfer, the method alternates between peer and mirror for `Acquire::http::Timeout`, for queued files too. A machine that is offline from the start does not wait.
- **Cost:** If the outage lasts, apt fails, or moves to the next mirror of a list, 30 s later.
- **Test:** `e2e/scenarios/apt/upgrade-survives-link-outage.py`.
