# The method died under a low process limit

- **Found by:** the model tester `fallback`.
- **Symptom:** `apt-get update` failed with ten hosts and a limit of 48.
- **Cause:** Go's threads and the child processes count toward the limit.
- **Fix:** The launcher checks that limit too.
- **Test's scope:** Only apt 2.6. With eight copies at once, stock apt 3 without pkgswarm failed 21 of 24 control runs, because its `sqv` died; run alone, it passes.
- **Test:** `e2e/scenarios/apt/update-works-under-process-limit.py`
