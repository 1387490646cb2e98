# An origin signed its own generation again

- **Found by:** the model tester `ledger`.
- **Symptom:** The only voter released a head while the origin was paused, and lost its disk. The origin then acknowledged another head of that generation.
- **Cause:** Only the voters remembered a reservation whose commit had failed at the origin, and a running origin was exempt from the number clock's jump.
- **Fix:** That exemption is removed. The proposer also reserves above its own last reservation, which holds while legacy peers prevent the jump.
- **Test:** `e2e/scenarios/recovery/origin-never-reuses-own-generation.py`, `TestProposerNeverRepeatsItsOwnReservation`
