# The origin denied a file that a second origin had just published

- **Found by:** a model tester of the core.
- **Symptom:** 404 for up to 1 s after the other origin's acknowledgement.
- **Cause:** A denial reused the shared confirmation, whose lifetime only `withdraw` waits for.
- **Fix:** A denial needs a query that began after its request. Concurrent requests share it.
- **Cost:** One round trip to the trackers for each 404 of the origin.
- **Test:** `e2e/scenarios/publish/origin-does-not-deny-file-of-second-origin.py`
