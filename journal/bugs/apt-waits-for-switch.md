# apt waited for a switch or an index that could not arrive soon

- **Found by:** the model tester `client`.
- **Symptom:** 159 s behind a replica that was copying, 21 s for a lost generation, and 11 s for an unknown package.
- **Cause:** These waits had only the gateway's limit, and each later file added 1 s.
- **Fix:** The method's wait ends with 504 when no data arrives, or on a replica. Consecutive stalls shorten the
  gateway's timeout further.
- **Cost:** A switch that stalls for 2.4 s sends that update to the mirror. An unknown package can still wait 0.8 s.
- **Test:** `e2e/scenarios/apt/incomplete-export-does-not-block-apt.py`,
  `e2e/scenarios/apt/lost-generation-does-not-delay-update.py`, `e2e/scenarios/apt/unknown-package-is-not-delayed.py`.
