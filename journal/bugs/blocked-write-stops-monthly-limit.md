# A blocked write of `peer.json` stopped the monthly limit

- **Found by:** a model review of the code.
- **Symptom:** Uploads continue beyond the limit while the disk is blocked. Found by reading.
- **Cause:** One goroutine saved the count and paused uploads.
- **Fix:** Another goroutine saves the count. A crash during a blocked write still loses what was counted meanwhile.
- **Test:** `TestLimitTakesEffectWhileASaveIsBlocked`.
