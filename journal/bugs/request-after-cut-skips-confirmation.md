# A request just after a cut does not wait for its confirmation

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** The gateway delivered a withdrawn file 0.1 s after the cut had ended, as 0.3.0 did.
- **Cause:** For 7 times the duration of a failed query, requests do not wait for the next.
- **Fix:** The gateway's plain requests and `get` always wait. A short wait could not help, because the tracker's connection awaits a retransmission and the origin is asked after 0.3 s.
- **Cost:** While an isolated peer's packets are dropped, a client that does not pipeline waits up to 0.7 s for each file.
- **Later:** [The replicas wait too](replica-after-cut-skips-confirmation.md).
- **Test:** `e2e/scenarios/withdrawal/request-after-cut-refuses-withdrawn-file.py`
