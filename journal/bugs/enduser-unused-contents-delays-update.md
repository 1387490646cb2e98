# Every switch downloaded an index that apt had requested once

- **Found by:** the model tester `enduser`.
- **Symptom:** With a Contents target, `apt update` took 12.2 s and 20.75 MB, against 0.5 s for stock apt.
- **Cause:** Every requested index stayed required for 30 days, although apt uses pdiffs after its first update. The names of pdiff patches also counted toward the limit of 512 used indexes.
- **Fix:** Patch names are not recorded, and those recorded earlier are deleted.
- **Failed attempt:** Not requiring a compressed index that has pdiffs passed the script, but [failed held updates](wifi-pdiff-index-is-not-stored.md). It is undone.
- **Open:** An index stays required for 30 days. The peer cannot tell it from the index of a client that updates rarely.
- **Test:** `e2e/scenarios/apt/unused-contents-do-not-delay-update.py`.
