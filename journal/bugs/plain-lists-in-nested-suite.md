# list-plain-hashes wrote into nested suites

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** The command wrote lists into reprepro's `dists/SUITE/snapshots/NAME`, read those packages, and added the lists to the outer `Release`.
- **Cause:** It took every `binary-*` directory below the suite.
- **Fix:** It skips a directory that has a `Release` file and components.
- **Test:** `plainhashes`: `NestedSuiteGetsNoList`.
