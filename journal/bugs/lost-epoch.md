# A restore can lose an epoch that is ahead of the clock

- **Found by:** the model developer `roster`.
- **Symptom:** After two `rotate-key --stolen` on one day, a restore of all servers from earlier backups and a third rotation on that day, a peer of the second epoch served its old release file as confirmed.
- **Cause:** Each rotation must exceed the previous epoch, so the second is ahead of the day count, and the third knows only the day count.
- **Fix:** Partial. Such a peer refuses release files and sets `conflicting_generation`; one more `rotate-key --stolen` and a publish end that. The first head of every epoch takes its numbers from the clock, so none is reused. The peer cannot advance without that command.
- **Open:** A rotation that was never released, because it was repeated or interrupted, also advances the epoch by a day. Only the stranded peer raises the alert; the origin and the trackers do not, so the publisher must monitor the peers.
- **Untried fix:** A full fix exists, at a cost. The 9.2 million epochs that 0.2.0 accepts allow a tick of about 3 minutes for 50 years, or 6 with half of them reserved. A rotation would wait only within one tick of another; without the wait, the window would still shrink from days to minutes. The obstacle is the format: piece numbers pass 2^53 at epoch 9,007, which such a clock exceeds at once, and JSON readers with doubles would round them.
- **Later:** [The root key's record](../second-rotation-of-a-day.md#the-root-keys-record) fixed it without a finer epoch.
- **Test:** `e2e/scenarios/recovery/lost-epoch-confirms-no-old-generation.py`; `operator-stolen-rotation-repeats-epoch.py --twice` shows the rest.
