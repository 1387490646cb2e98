# A script cut off a voter before another had caught up

- **Found by:** the first full run of the scenario library.
- **Symptom:** The set-up of `recovery/first-voter-catches-up-before-voting.py` failed with "no tracker majority".
- **Cause:** The only voter repeats its catch-up when the roster grows, and retries a voter that has not started every 200 ms. The script waited only for the new voters. If it added the third, published and cut it off between the first voter's retries, that voter needed the third for good. That is the documented limit of three voters, and loses nothing.
- **Wrong guess:** CPU load. With 12 runs on one core, 0 of 72 set-ups failed; unpinned, 2 of 40 did, because the script must be faster than the retries. A delay of 6 s in that catch-up failed 2 of 2.
- **Fix:** The set-up waits until every voter votes. Then 0 of 120 failed, and 0 of 2 with the delay. The trigger and the assertion are unchanged.
