# The pins of a withdrawal made a full upgrade remove a package

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** `dist-upgrade` removed a kept package and exited 0.
- **Cause:** The second plan removed the package in order to upgrade its library, and the hook did not read removals.
- **Fix:** The hook constrains each newly removed package and plans again, at most 8 times. It then plans with the real pins, and writes none if that removes another package. [The cost](../withdrawn-candidates.md#cost).
- **Test:** `e2e/scenarios/withdrawal/withdrawal-removes-no-dependent-package.py`
