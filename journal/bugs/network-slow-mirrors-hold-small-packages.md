# Slow mirrors held many small packages beside an idle origin

- **Found by:** the model tester `network`.
- **Symptom:** After both mirrors slowed to 6 kB/s, an upgrade of 150 small packages did not move to the origin.
- **Cause:** The open mirror requests filled the server window, so the bypass sent the origin nothing. After 10 s the origin counted as no better, and the bypass was suspended for a minute.
- **Fix:** During a bypass, the mirror requests that preceded it do not count against the window.
- **Cost:** On a downlink below 32 KiB/s, each bypass adds one window of requests.
- **Test:** `e2e/scenarios/transfer/slow-mirrors-do-not-hold-small-packages.py`.
