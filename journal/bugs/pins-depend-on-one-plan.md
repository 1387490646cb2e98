# A withdrawal still stopped all upgrades, or too many

- **Found by:** a model tester.
- **Symptom:** With a `Breaks` on the withdrawn package, a phased update, or a conflict that a full upgrade resolves by a removal, no pin was written. apt 3 could also pin unrelated upgrades.
- **Cause:** The pins were the difference of two plans of `dist-upgrade`.
- **Fix:** They [follow from the candidates' relations](../withdrawn-candidates.md#from-plans-to-relations). The hook also works without `PATH` and without `/var/cache/apt`.
- **Cost:** It reads every candidate while the lists have a withdrawn file.
- **Test:** `withdrawal/withdrawn-candidate-keeps-other-upgrades-in-every-plan.py`, `withdrawal-pins-only-dependent-upgrades.py`
