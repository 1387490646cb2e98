# apt's copy of the hold and the withdrawals was written late

- **Found by:** the model testers `client`, `store`, `history`.
- **Symptom:** A kill just after `hold`, or a stop after a briefly full disk, lost them.
- **Cause:** Only a background loop wrote the file, and it waited 30 s after a failure.
- **Fix:** `hold` writes it before it returns. The loop retries each second and at shutdown. A lost signed state erases
  no withdrawal.
- **Cost:** The file has a format version.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-crash.py`, `e2e/scenarios/withdrawal/hold-applies-after-kill.py`,
  `e2e/scenarios/withdrawal/apt-overrides-survive-full-disk.py`.
