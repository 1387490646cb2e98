# Another download delayed a 404

- **Found by:** the model tester `ledger`.
- **Symptom:** A file that nobody had got its 404 after 62 s, or a 503, while an unrelated file arrived from a peer.
- **Cause:** The fix of `transfer-404-while-holder-delivers` took every neighbor that was sent the progress of a file for a source of it. A peer without the lease also asked no server while other files progressed, as on 4d16dda.
- **Fix:** Without a known holder, other files' pieces extend the deadline only while a peer has offered a piece that is still missing. They do not postpone the fallback of a file that the origin's session reports as missing. A downloader without origin access, beyond the first 2 to 16, may still wait for the lease or the starvation timeout.
- **Test:** `e2e/scenarios/transfer/other-download-does-not-delay-404.py`, `TestOtherDownloadsDoNotDelayTheEndOfABlobThatNobodyHas`.
- **The same while the origin restores the file:** Its 503 counted as a busy server's, so any piece extended the timeout of 20 s, and the recorder saw
  waits of 60 to 83 s (seeds 9461 and 9462, not repeated after the fix). If the mirrors lack the file too, only pieces from the origin, or from peers while it
  may have a holder, now extend it. Tests: `recovery/other-download-does-not-delay-lost-file.py`, `TestOtherDownloadsExtendTheTimeoutOnlyIfASourceMayHaveTheBlob`.
- **That fix was partial:** [one failing content server](failing-server-delays-lost-file.md) still removed the bound.
