# A missing request body held a transfer slot

- **Found by:** the model tester `publish`.
- **Symptom:** 256 such requests gave all other clients 503 indefinitely.
- **Cause:** net/http waits for the body before it responds, and had no deadline.
- **Fix:** The origin answers 400 before it takes a slot, and every listener has a read timeout.
- **Test:** `e2e/scenarios/transfer/request-body-does-not-stall-origin.py`.
