# The fallback from a slow holder exceeded a mirror's signed rate

- **Found by:** [an independent check](supplements-exceed-signed-rate.md).
- **Symptom:** Beside a holder below 32 KiB/s, a download took the file from the mirror without any limit. The manual exempts only files that no peer delivers.
- **Cause:** Only the tracker enforced the rates, and no tracker may block the fallback.
- **Fix:** While a peer delivers too, the scheduler paces the fallback at the sum of the rates divided by the file's downloaders, and at least 64 KiB/s. One failure of such a request ends the pacing.
- **Cost:** Such a download takes as long as the rate implies. The limit is for each file, so the fallbacks of different files on different peers still add up.
- **Test:** `TestFallbackKeepsTheSignedRatesWhileAPeerDelivers`
