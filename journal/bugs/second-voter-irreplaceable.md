# A lost second voter could be neither replaced nor removed

- **Found by:** the model tester `operator2`.
- **Symptom:** The first step from one voter to three stopped publishing for good if the second voter lost its key.
- **Cause:** A change needed a surviving majority, 2 of 2, and no voter could be removed.
- **Fix:** The survivors only need to intersect every majority, as in a catch-up: 1 of 2, or 2 of 4. One of an even number may be removed, because each earlier majority remains one. An addition still needs a majority, without which the new voter could not catch up.
- **Cost:** None.
- **Test:** `second-voter-can-be-replaced.py`, `TestCheckVoterChange`
