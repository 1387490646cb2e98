# An outage of an https mirror failed the update

- **Found by:** the model tester `lastcheck`.
- **Symptom:** With an http origin, apt never asked the healthy peer.
- **Cause:** The previous fix passed every transient failure to apt, also the last one.
- **Fix:** The method asks the peer when apt's last retry fails.
- **Test:** `e2e/scenarios/apt/update-survives-https-mirror-outage.py`
