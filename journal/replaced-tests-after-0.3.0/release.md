# Tests changed with the fixes of release files and lists that are ahead

| Test | Change | Reason |
|---|---|---|
| `apt/unsigned-date-does-not-freeze-apt.py` | Deletes the suite's `Release` instead of forging it too, and no longer accepts a refused publish. | The origin now sees that the two files differ, so the script never reached the method. It also expected another exception for that refusal. Both variants still fail with 0.3.0. |
| `apt/roster-cannot-claim-other-source.py` | Gained `--added-later`. | A check at `join` alone would miss it. |
| `lib/packaging.py` (`configure_swarm`), `packaging/reinstallation-keeps-archives.py` | The sources are signed instead of `trusted=yes`. Same assertions. | The roster no longer claims a source with `trusted=yes`. |
| `packaging/unpacked-upgrade-rolls-back.py` | Writes its suite after `configure_swarm`, so that it is signed. | The same. |
| `cli/doctor-names-applicable-fix.py` | Enables with `--archive-url` instead of `--swarm`. | The same. |
| `TestEnableAndDisableKeepTheOtherArchives` | One more field in a struct literal. | `Settings.NamedURLs` |
| `TestOnlyListsThatAreStillAheadAreRemoved` | Moved to `aptmethod/ahead`, and gained a nested suite and a record of 0.3.0. | The records moved. |
| `apt/silent-mirror-does-not-stall-update.py` | Lost its failure marker. | Fixed. |
| `export/own-export-confirms-no-head.py` | Gained `--copy` and `--independent`. The original case is unchanged. | A mirror without an export confirms. |
| `publish/acknowledged-generation-survives-origin-stop.py`, `recovery/restore-keeps-retired-files.py` | Gained `--without-replicas`, as expected failures. | They restore the cases that were lost when the scripts got replicas. The other two such cases are `apt/held-https-source-installs-without-replicas.py` and `apt/upgrade-survives-origin-outage-without-replicas.py`, which pass. |
