# A request just after a cut does not wait for its confirmation

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** The gateway delivered a withdrawn file 0.1 s after the cut had ended, as 0.3.0 did.
- **Cause:** For 7 times the duration of a failed query, requests do not wait for the next.
- **Open:** Not tried. A short wait cannot help, because the tracker's connection awaits a retransmission and the origin is asked after 0.3 s. A full wait would stall the clients of an isolated peer for seven eighths of the time.
- **Test:** `e2e/scenarios/withdrawal/request-after-cut-refuses-withdrawn-file.py`
