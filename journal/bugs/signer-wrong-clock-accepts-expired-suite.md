# A wrong clock let `publish --keyring` accept an expired suite

- **Found by:** an earlier lead, which the model fixer `signer` reproduced.
- **Symptom:** With the origin's clock two days behind, an expired signature was accepted. With the voters' clocks behind, a past `Valid-Until` was.
- **Cause:** Signatures were checked only at the local time, and dates only at the median time.
- **Fix:** With a keyring, both must be valid at both times, and the error names the times.
- **Cost:** While the clocks differ by over a minute, `--keyring` can refuse a suite that apt accepts. C5 allows that refusal, as it does [the one for lagging voters](dates-voter-clocks-refuse-current-date.md). If every clock has the same error, the checks use that time.
- **Test:** `e2e/scenarios/publish/expired-suite-is-refused-despite-wrong-clock.py`, also with `--voters`.
