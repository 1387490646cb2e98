# `rotate-key --stolen` makes a 0.2.0 replica delete retired files (open)

- **Found by:** the model tester `recovery`.
- **Symptom:** After generations 1, 2 and 37300003291, the export of a 0.2.0 replica lacked a package that generation 2 had retired. The origin still served it.
- **Cause:** The first head of an epoch takes its generation from the clock. Release 0.2.0 ignores the gap between epochs, but counts that offset as generations.
- **Failed attempt:** Starting at the epoch's first generation if such peers exist and the voters do not count as restored. Generation 37300000000 was then acknowledged twice: a restore lost a rotation, a publish ended the voters' restored status, and a rotation on the same day repeated the epoch. A reused number is worse than this bug.
- **Rejected without code:** Omitting the offset if the parent's piece numbers, which jump after every possible restore, belong to a day before the epoch's. Two lost rotations of one day use the next day's epoch, so a generation could still repeat. A thief may also have signed the parent without that jump.
- **Untried fix:** A finer clock for epochs, which would make them unique but take piece numbers past 2^53.
- **Test:** `e2e/scenarios/recovery/rotation-keeps-files-of-old-export.py` is expected to fail. `restore-repeated-epoch-with-released-peer.py` fails with the attempt.
