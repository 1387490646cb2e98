# A hung mirror delayed every file beside an idle origin

- **Found by:** the model tester `history`.
- **Symptom:** Without a tracker, and with a mirror that drops packets, 15 of 40 packages arrived in 30 s.
- **Cause:** After 3 s the origin's session completed each file. That canceled the mirror's transfer before its timeout of 10 s, so the pool never recorded a stall.
- **Fix:** The pool adds up the silent time of a mirror's canceled transfers (`accumulateSilence`), and records a stall at 10 s. Concurrent transfers count once, and silences under 2.5 s not at all. Body bytes, a transfer that ends otherwise, or a minute's pause reset the sum.
- **Test:** `e2e/scenarios/transfer/hung-mirror-does-not-delay-every-file.py`, `TestSilenceOfCanceledTransfersAddsUpToAStall`.
