# A silent mirror stalled the update

- **Found by:** an earlier model-run check, as a known limit.
- **Symptom:** `apt update` took about 4 minutes.
- **Cause:** The comparison waited for all of apt's timeouts and retries.
- **Fix:** After two thirds of apt's timeout without a response, apt gets the peer's file with a warning. Not under a `Dl-Limit`, and not before another entry of a mirror list.
- **Cost:** A mirror that is ahead of the swarm and needs over 20 s for its first byte is not compared in that update.
- **Test:** `e2e/scenarios/apt/silent-mirror-does-not-stall-update.py`
