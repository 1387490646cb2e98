# A partial download waits for a silent mirror

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** An installation took over 40 s, and 4.3 s with 0.3.0.
- **Cause:** An attempt to [save the partial download](enduser-peer-failure-discards-download.md) let the mirror send the remainder (4.1 MB instead of 16.3 MB), and asked the peer again only after the mirror's timeouts.
- **Fix:** That attempt, 82a6d763, is reverted. The method cannot cancel one request of apt's own method, and minutes of waiting are worse than a repeated download.
- **Test:** `e2e/scenarios/apt/partial-download-survives-silent-mirror.py`
