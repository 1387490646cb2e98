# A partial download waits for a silent mirror

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** An installation took over 40 s, and 4.3 s with 0.3.0.
- **Cause:** The peer [prefers the mirror](enduser-peer-failure-discards-download.md) for the remainder, and gets the request again only after the mirror's timeouts.
- **Open:** Not tried. The method cannot cancel one request of apt's own method, which owns the partial file. Stock apt waits as long, and then fails.
- **Test:** `e2e/scenarios/apt/partial-download-survives-silent-mirror.py`
