# A hung archive mount blocked withdrawals and restores

- **Found by:** an earlier lead, which the model fixer `publisher` reproduced. The model tester `oncall` found it too.
- **Symptom:** `withdraw` never returned. A restarted origin neither synchronized nor fetched a lost file from its mirror.
- **Cause:** Each waited without a limit for a system call on the archive. A roster change read the archive before it signed, and held the roster's mutex.
- **Fix:** `archiveMonitor` ends such a wait after 10 s without progress, and the archive then counts as unmounted. A slow export or copy that makes progress is still awaited, because mirrors synchronize after the command.
- **Cost:** With a hung archive a withdrawal takes effect after 10 s and returns after 20 s. Each abandoned access keeps its threads until the file system answers.
- **Open:** A hung publish blocks a publish of another directory until the origin restarts (`--publish`, an expected failure). No fix was tried: the blocked call owns the generation lock, the import batch and the exporter, and would continue beside the next publish. The model fixer `signer` read the code again and found no small, safe fix: the catalog's read transaction and `exportMutex` stay held too, a hung mount blocks the scan and the import as well as the export, and an export that resumes later would overwrite a newer state with its own. A restart ends the wait and loses nothing.
- **Test:** `e2e/scenarios/publish/hung-archive-does-not-block-commands.py`, also with `--write` and `--restore`; `TestOnlyAnArchiveAccessWithoutProgressIsAbandoned`.
