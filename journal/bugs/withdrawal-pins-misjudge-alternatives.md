# The pins assumed another alternative than apt selects

- **Found by:** a model tester.
- **Symptom:** An upgrade that needed no withdrawn file was kept back, or a missing pin failed the whole upgrade.
- **Cause:** The graph took the first alternative with a candidate, and ignored dpkg's holds and `APT::Install-Suggests`.
- **Fix:** It [takes the choice from apt's plan](../withdrawn-candidates.md#relations-and-a-plan), and follows suggestions if apt does. `--no-install-recommends` on the command line stays open.
- **Cost:** One plan for each update whose lists have a withdrawn file.
- **Test:** `e2e/scenarios/withdrawal/pins-follow-apt-selection.py`.
