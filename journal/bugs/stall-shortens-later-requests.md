# One stall shortened the timeouts of later requests

- **Found by:** the model tester `history`.
- **Symptom:** They got 503 within 1 s on that connection.
- **Cause:** The short timeout assumed that the file was fetched during the stall.
- **Fix:** Each request has the full timeout from its arrival.
- **Cost:** A client that does not pipeline waits 100 s for each stalled file.
- **Test:** `request-after-stall-has-full-timeout.py`
