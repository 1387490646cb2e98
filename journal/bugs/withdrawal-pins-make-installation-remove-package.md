# The pins made an installation remove a kept package

- **Found by:** a model tester.
- **Symptom:** `apt-get -y install` of a package that breaks the kept version removed that version and its dependents, with exit code 0. An upgrade installed a later alternative instead of waiting.
- **Cause:** The pins left removal as the only solution, and only the full upgrade was checked. The graph ignored a kept package before an available alternative.
- **Fix:** The hook before dpkg [asks apt for the plan without pins](../withdrawn-candidates.md#relations-and-a-plan), and fails with the reason. The graph keeps that upgrade back.
- **Cost:** Up to two plans for such an installation. It fails if they cannot be made.
- **Test:** `e2e/scenarios/withdrawal/pins-remove-no-kept-package.py`.
