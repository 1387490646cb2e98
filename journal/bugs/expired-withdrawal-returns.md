# `withdraw --expire` brought a file back

- **Found by:** the project's own review; the model tester `operator` reproduced it, and saw a restored origin expire a live file.
- **Symptom:** The next publish added the file again, and a held peer fetched it from the mirror.
- **Cause:** Content that the archive still had gave only a warning, and an empty catalog counted as "past retention".
- **Fix:** The expiry is refused while the last published archive has the content, and unless this origin has recorded the current generation and loaded its retired files. A mirror that was never synchronized can still supply an expired file to a held peer. That remainder has no fix: the roster is bounded, so a peer that was off from the withdrawal to the expiry cannot learn of either.
- **Test:** `e2e/scenarios/withdrawal/expired-withdrawal-does-not-return.py`, `TestExpiryIsRefusedIfTheArchiveStillHasTheContent`, `TestRestoredOriginExpiresNoWithdrawalOfALiveFile`.
