# apt 2.6 hung or printed thousands of warnings while an https mirror was down

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** With several suites and an http origin, `apt-get update` repeated "Tried to start delayed item", or never ended.
- **Cause:** The [previous fix](desktop-brief-https-outage-fails-upgrade.md) left the retries to apt, and then let one file succeed
  while another was delayed. According to its debug log, apt 2.6 mishandles that.
- **Fix:** The method makes the retries, with apt's count and delays. apt gets only the final result.
- **Cost:** If the peer cannot answer either, apt's own retries follow: by default 7 attempts and 14 s of delays instead of 4 and 7 s.
- **Test:** `e2e/scenarios/apt/https-retries-do-not-stall-apt.py`.
