# A node that was behind delivered a withdrawn file, or denied a published one

- **Found by:** earlier checks, and the model testers `core` and `history`.
- **Symptom:** After `withdraw` had exited, a peer that was paused for 1 s, or whose tracker was, gave the file to an HTTP client. So did a started replica and a restored origin. An isolated or resumed replica answered 404 for an acknowledged package, for up to 45 s.
- **Cause:** A node asked only once it had detected an outage, and content servers never did.
- **Fix:** Each node [confirms its state first](../shared-confirmation.md).
- **Cost:** In that entry.
- **Tests:** `e2e/scenarios/withdrawal/http-request-after-withdrawal-is-refused.py`, `started-replica-refuses-withdrawn-file.py`, `e2e/scenarios/replica/isolated-replica-does-not-deny-published-package.py`.
