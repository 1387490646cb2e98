# Another root got lists that its own apt could not use

- **Found by:** the model tester `client2`.
- **Symptom:** After an update with `-o Dir`, the image got 404. On hold, such an update never replaced later lists.
- **Cause:** The method did not ask whose lists they are, and the hook lacked the running apt's options.
- **Fix:** That root must be enabled. The hook reads the options from apt's command line, which needs `/proc`.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/apt/other-root-gets-usable-lists.py`
