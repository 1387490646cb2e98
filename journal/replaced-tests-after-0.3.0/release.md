# Tests changed with the fixes of release files and lists that are ahead

| Test | Change | Reason |
|---|---|---|
| `apt/unsigned-date-does-not-freeze-apt.py` | Deletes the suite's `Release` instead of forging it too, and no longer accepts a refused publish. | The origin now sees that the two files differ, so the script never reached the method. It also expected another exception for that refusal. Both variants still fail with 0.3.0. |
| `apt/roster-cannot-claim-other-source.py` | Gained `--added-later`. | A check at `join` alone would miss it. |
| `lib/packaging.py` (`configure_swarm`), `packaging/reinstallation-keeps-archives.py` | The sources are signed instead of `trusted=yes`. Same assertions. | The roster no longer claims a source with `trusted=yes`. |
| `packaging/unpacked-upgrade-rolls-back.py` | Writes its suite after `configure_swarm`, so that it is signed. | The same. |
| `cli/doctor-names-applicable-fix.py` | Enables with `--archive-url` instead of `--swarm`. | The same. |
| `TestEnableAndDisableKeepTheOtherArchives` | One more field in a struct literal. | `Settings.NamedURLs` |
