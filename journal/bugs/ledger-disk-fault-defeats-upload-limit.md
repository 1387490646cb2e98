# A disk fault defeated the monthly upload limit

- **Found by:** a model review of the code, and the model tester `ledger`.
- **Symptom:** With a blocked disk, a peer with a limit of 25 MB uploaded 120 MB. After a full disk and a later crash, its count was 0.
- **Cause:** One goroutine saved the count and paused uploads. A failed write of `peer.json` was never repeated.
- **Fix:** Another goroutine saves the count, and a failed write is repeated each second. A crash during the disk fault still loses what was counted meanwhile, because nothing can be stored.
- **Test:** `e2e/scenarios/network/upload-limit-survives-disk-fault.py`, also with `--full-disk`; `TestLimitTakesEffectWhileASaveIsBlocked`.
