# The loss of `peer.json` ended a hold

- **Found by:** a model's comparison of the documented exceptions with the promises.
- **Symptom:** A held peer that lost `peer.json` and its backup switched to the newest generation, and removed the hold from `apt-overrides.json`.
- **Cause:** The peer started from defaults. It read the backup only for a damaged file, not for a missing one.
- **Fix:** The backup also replaces a missing file. Without both, a hold in `apt-overrides.json` applies to the catalog's head, and is part of the first write.
- **Cost:** If the catalog is lost too, the peer shows no generation until `unhold`.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-lost-local-state.py`.
