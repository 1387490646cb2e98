# One publish with a wrong clock blocked publishing after a later restart

- **Found by:** the model tester `ledger`.
- **Symptom:** After a head dated in the future and a joint restart of the trackers, every publish was refused until that date or `rotate-key --stolen`. A wrong clock at the origin also moved or lowered the jump.
- **Cause:** The number clock trusted the origin's clock alone, and took a head from the future as proof that it was behind.
- **Fix:** The time is the median of the origin and the voters. A jump is refused only while no majority agrees. If the numbers in use are ahead of that time, it is a random step, which makes reuse improbable but not impossible: with the same disks and no valid clock, nothing else distinguishes two runs.
- **Test:** `e2e/scenarios/recovery/publish-survives-wrong-clock.py`
