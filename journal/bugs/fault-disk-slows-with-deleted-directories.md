# The fault tests' file system became slower with each deleted tree

- **Found by:** `pkgswarm-bench faults --peers 10 --schedules 1 --seed 20004`.
- **Symptom:** The replica's switches grew from 12 to 75 s, until `InRelease` got 503 after 100 s.
- **Cause:** Each directory sync in `crashfs` scanned the unsynced changes of all directories, under the file system's lock. An export deletes
  its previous tree without a sync, so those changes stayed in the list for good. Every switch syncs one directory for each package.
- **Fix:** Each directory lists its own pending changes. The product and the schedule's seed, limits and workload are unchanged.
  With the same product binary, side by side on a loaded host, the earlier model failed again and the new one passed, with switches of
  10 to 25 s that did not grow.
- **Test:** `TestDirectorySyncCostIsIndependentOfOtherDirectories` fails without the fix. `TestDirectorySyncPersistsExactlyTheRequiredChanges`
  passes with both models, and so shows that a sync makes no more durable than before.
