# The space estimate misses containers and mirror lists

- **Found by:** the model tester `fallback`.
- **Symptom:** On a nearly full disk, dpkg stops halfway where stock apt succeeds.
- **Cause:** Without the state directory, the method read no `Installed-Size`. apt also starts one method for each host, and each sees only its share of the download.
- **Fix:** The method reads the sizes unless it knows that the space suffices. **The mirror list is open**; no fix was tried.
  A sum in the peer would race with the start of the other methods, and would miss other repositories.
- **Test:** `e2e/scenarios/fallback-mirror-list-fills-disk.py`; `--container` passes.
