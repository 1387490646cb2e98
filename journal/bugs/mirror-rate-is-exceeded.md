# A signed mirror rate could be exceeded

- **Found by:** a model review of the documents and the code.
- **Symptom:** Found by reading, and reproduced in unit tests.
- **Cause:** An unlimited grant survived later limited ones during a wait. A mirror without `Range` or piece hash lists sent a whole file for a granted range. The share of a failing mirror was refunded, and taken from the others.
- **Fix:** A limited grant replaces an unlimited one, a mirror with a rate is not asked for more than the granted range, and failed requests use up their part of the grant.
- **Test:** `TestSpareRequestsStayWithinALimitedGrant`, `TestMirrorWithARateSendsNoWholeFileForAGrantedRange`, `TestSpareCapacityFollowsTheMirrorRates`.
