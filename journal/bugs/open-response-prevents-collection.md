# An expired file stayed at the origin if a response had it open

- **Found by:** `TestStoreAndMetadataStopGrowingOnceRetentionIsFull`, which failed now and then.
- **Symptom:** The file was served by its hash until the next publish.
- **Cause:** A collection skips the blobs that are in use, here by the test's own request, and nothing repeated it.
- **Fix:** The origin repeats a skipped or incomplete collection, after 1 s and then with exponential backoff.
- **Test:** `TestExpiredFileIsCollectedAfterItsLastResponse`
