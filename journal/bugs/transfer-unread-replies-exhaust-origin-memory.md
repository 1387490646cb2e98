# Unread replies exhausted the origin's memory

- **Found by:** the model tester `transfer`.
- **Symptom:** One session added 1 GB in 15 s.
- **Cause:** Each repeated key got a reply, and the send queue was limited only in messages.
- **Fix:** The missing keys of a message are limited, and the queue holds about 1 MiB of encoded messages.
- **Test:** `e2e/scenarios/network/unread-replies-use-bounded-origin-memory.py`.
