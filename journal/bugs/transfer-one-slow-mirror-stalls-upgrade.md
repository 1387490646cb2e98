# One slow mirror stalled an upgrade

- **Found by:** the model tester `transfer`.
- **Symptom:** An upgrade of 4 s was unfinished after 100 s, beside two idle mirrors.
- **Cause:** Ranges were sized by the total rate. Those at the slow mirror then filled the shared window.
- **Fix:** After 3 s, a range whose rest needs 3 s more is interrupted and planned again, and its mirror ranks last. That costs a connection.
- **Test:** `e2e/scenarios/transfer/one-slow-mirror-does-not-stall-upgrade.py`.
