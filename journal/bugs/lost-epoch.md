# A restore can lose an epoch that is ahead of the clock

- **Found by:** the model developer `roster`.
- **Symptom:** After two `rotate-key --stolen` on one day, a restore of all servers from earlier backups and a third rotation on that day, a peer of the second epoch served its old release file as confirmed.
- **Cause:** Each rotation must exceed the previous epoch, so the second is ahead of the day count, and the third knows only the day count.
- **Fix:** Partial. Such a peer refuses release files and sets `conflicting_generation`; one more `rotate-key --stolen` and a publish end that. The first head of every epoch takes its numbers from the clock, so none is reused. The peer cannot advance without that command. No rotation could exceed all forgotten ones unless each waited for a tick of the epoch clock, and the 9.2 million epochs that 0.2.0 accepts allow no tick below minutes.
- **Test:** `e2e/scenarios/operator-lost-epoch-confirms-old-generation.py`; `operator-stolen-rotation-repeats-epoch.py --twice` shows the rest.
