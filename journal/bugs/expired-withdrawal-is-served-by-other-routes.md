# A file was served again after its withdrawal had expired

- **Found by:** model testers, and reading.
- **Symptom:** A restored origin served it by hash. A returning replica served it by hash, during its catch-up, or by path if no publish had followed. Replicas and new peers served it if its section had not changed since. A restored exporting peer exported it. A restore with `rotate-key --stolen` listed it again. Conversely, a publish without the index ended every retained file of a backup that followed the expiry.
- **Cause:** The roster had only the time of the expiry, only a newer head applied it, and it affected only lookups by path.
- **Fix:** [The roster names the last expired generation](../expiry-at-content-servers.md).
- **Cost:** See there.
- **Test:** `withdrawal/replica-refuses-every-form-of-expired-withdrawal.py`, `restore-does-not-serve-expired-withdrawal.py --by-hash`, `expired-withdrawal-of-unchanged-section-stays-ended.py`, `restored-export-omits-expired-withdrawal.py`, `stolen-rotation-returns-no-withdrawn-package.py`, `recovery/expiry-before-backup-keeps-retired-files.py`
