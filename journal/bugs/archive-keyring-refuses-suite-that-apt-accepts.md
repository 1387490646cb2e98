# `publish --keyring` refused suites that apt accepts

- **Found by:** the model tester `archive`.
- **Symptom:** It refused xz with a BCJ or delta filter, data after a compressed stream, empty compressed files, uncompressed text named `.gz`, `(> = 1)` and `#Depends: a`. Release 0.2.0 did not read them.
- **Cause:** The decoders and the relation pattern were stricter than apt.
- **Fix:** They follow the measured behavior of apt 2.6 and apt 3. The xz decoder is `github.com/mikelolasagasti/xz` (0BSD), which has the filters, except those for ARM64 and RISC-V.
- **Cost:** One more dependency. A damaged form is still refused where apt would take another, and so is a comment without a colon, which hides the next field from apt.
- **Test:** `e2e/scenarios/publish/keyring-accepts-suite-that-apt-accepts.py`, `archive-keyring-agrees-with-both-apts.py`
