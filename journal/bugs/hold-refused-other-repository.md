# A hold refused another repository

- **Found by:** the model tester `break-trust2`.
- **Symptom:** A repository whose release file had a line that ends in CR CR LF failed on hold.
- **Cause:** That counted as a file that cannot be identified.
- **Fix:** Carriage returns at the end of a nonempty line are accepted, because they change no field.
- **Cost:** None.
- **Test:** `e2e/scenarios/withdrawal/hold-keeps-other-repository-usable.py`
