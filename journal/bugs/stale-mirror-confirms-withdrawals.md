# A mirror that lacked a withdrawal confirmed the peer to apt

- **Found by:** a model tester.
- **Symptom:** apt installed a withdrawn package, although other trackers, a distant origin or apt's own mirror had the withdrawal.
- **Cause:** A withdrawal does not change the head, and any server with the head counted. The hook then asked nobody.
- **Fix:** Only a tracker or the origin makes the peer current for apt's check.
- **Cost:** On a machine whose peer reaches only mirrors, each installation makes its own query, of up to 0.8 s.
- **Test:** `withdrawal/stale-mirror-hides-no-withdrawal.py`
