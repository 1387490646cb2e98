# A large state never passed between servers on a slow link

- **Found by:** a review after the same bug in peers.
- **Symptom:** By the code, a state of 120 kB was aborted after 1 to 10 s in each attempt, although data arrived.
- **Cause:** Exchanges with trackers, and the origin's and trackers' requests to mirrors, had total timeouts.
- **Fix:** Those timeouts now limit silence, and allow for a state that is sent at 20 kbit/s.
- **Test:** `TestLargeStateMayArriveAfterTheDeadline`; the requests to mirrors use the timeout that `TestConfirmWaitsForALargeStateButNotForATrickle` covers
