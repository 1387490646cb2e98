# An unavailable file failed slowly

- **Found by:** the model tester `history`.
- **Symptom:** Among 30 requesters, the last 404 took 21 s.
- **Cause:** The failure timer of 10 s started after the fallback delay of 10 s.
- **Fix:** Without holders or pieces, the fallback starts within 8 s, and a second of server answers ends the download.
- **Test:** `e2e/scenarios/transfer/unavailable-file-fails-promptly.py`.
