# The pins of a withdrawal hide its reason

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** A request that needs the withdrawn upgrade fails with an unmet dependency, and `apt-get download NAME` with a missing source. 0.3.0 printed the reason.
- **Cause:** apt's resolver fails before it starts a method.
- **Open:** The update now prints the reason beside the kept package. apt's JSON hooks could print it after a failed installation, but not for `download`; that was not tried.
- **Test:** `e2e/scenarios/withdrawal/kept-dependency-shows-reason.py`
