# apt left a hold through its mirror

- **Found by:** the model testers `client`, `history`, `aging`.
- **Symptom:** A lower rollout, missing lists, an added suite or an expired release file gave apt the mirror's lists.
- **Cause:** The method checked the hold only for a peer that did not answer, and only if apt had lists. The peer saved
  no hold outside the rollout.
- **Fix:** Every fall-back passes one function, which keeps apt's file or fails. Responses carry the hold too, for
  containers.
- **Cost:** Such an update fails if apt has no lists.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-rollout.py`, `e2e/scenarios/withdrawal/hold-survives-rollout-change.py`,
  `e2e/scenarios/withdrawal/hold-applies-without-lists.py`, `e2e/scenarios/withdrawal/hold-survives-added-suite.py`,
  `e2e/scenarios/withdrawal/hold-outlasts-retention.py`, `TestHoldKeepsEveryUnhashedIndexOfTheArchiveFromTheStockMethod`.
