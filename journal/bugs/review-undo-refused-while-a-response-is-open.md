# An open response prevented the undo of a withdrawal

- **Found by:** the model tester `review`.
- **Symptom:** Clients got 404 after `withdraw --undo` until an earlier connection closed.
- **Cause:** The shared entry's withdrawal flag was never cleared.
- **Fix:** Each list of withdrawals sets or clears it. Files that were open during the withdrawal keep failing.
- **Cost:** None.
- **Test:** `e2e/scenarios/withdrawal/undo-applies-while-response-is-open.py`.
