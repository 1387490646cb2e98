# A hedged transfer that was behind halved a slow downlink

- **Found by:** the model tester `hedging`.
- **Symptom:** After 11 s of congestion on a downlink of 45 kB/s, a file took 58 s instead of 34 s.
- **Cause:** In 90d2c1a a hedged transfer only had to reach twice the congested rate, which half of the recovered link did.
- **Fix:** After each 10 s it ends if, at the rates of that period, the primary transfer completes first.
- **Cost:** It still shares the link for those 10 s. Its mirror then gets no hedged transfer for a minute.
- **Test:** `e2e/scenarios/transfer/losing-transfer-leaves-slow-downlink.py`, `TestHedgedTransferOnASharedLinkEndsAfterOneTimeout`.
