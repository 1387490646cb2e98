# A relay became a cached copy beyond the limit of 1 GiB

- **Found by:** a model tester, by reading.
- **Symptom:** Only a request for a cached copy was checked against the limit of 1 GiB. A relay whose subscribers had finished went on to fetch its whole file unchecked, and could evict others for it.
- **Cause:** The exchange applies the limit when it acquires the file, and the scheduler turned a relay into a cached copy later.
- **Fix:** Every relay is checked at its start. One that exceeds the limit still forwards pieces, but ends with its subscribers.
- **Cost:** One sum over the relayed files for each relay.
- **Test:** `TestRelayIsCheckedAgainstTheLimitOfCachedCopies` and `TestRelayBeyondTheCacheLimitEndsWithItsSubscribers`
