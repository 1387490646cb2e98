# A slow reader was evicted as a blocked one

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** At the gateway's connection limit, a client that read 100 kB/s got 4 MB of a 20 MB package. f16bded sent all of it.
- **Cause:** 6c88b3ff counted a client as blocked while one write lasted. Linux resumes a write only when a third of the send buffer is free, and that buffer grows to 4 MB.
  The origin's transfers had the same rule.
- **Fix:** Before an eviction, the limiter asks the kernel when the socket last sent data, and restarts the slot's time if that was recently.
- **Cost:** A client that has just stopped reading can keep its slot for 10 s instead of 5 s. Behind 250 such clients and idle ones, with 100 slots, a new one waited 16.7 s instead of 11.7 s.
- **Test:** `e2e/scenarios/network/slow-reader-is-not-evicted.py`. It covers the gateway only.
