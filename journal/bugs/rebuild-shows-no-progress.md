# apt's percentage stood still during a rebuild

- **Cause:** apt measures a download only by the size of its partial file, and a rebuild has no verified byte until a part ends.
- **Fix:** The gateway sends status 102 with the share of the received delta and of the worker's output. The method grows a sparse file to that share.
- **Not chosen:** Progress from the predicted time. The prediction grows with an overdue part, so the share would stand still on a slow machine.
- **Test:** `e2e/scenarios/delta/progress-advances-during-rebuild.py`: at most 2 equal updates in a row.
