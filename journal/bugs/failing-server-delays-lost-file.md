# One failing content server removed the bound on a lost file

- **Found by:** the history recorder, with seed 9461. Seven requests for a file that nobody had failed after 73 to 100 s. Two more runs of that seed
  with the same code lost no requested file, so the cause comes from a scenario with the same symptom, not from a trace of that run.
- **Causes:**
  1. The timeout depended on the result of the last round at all content servers. With one of them down or in backoff, the others' 404 became a failure,
     and their 503 for a pending file became a busy server. Other downloaders then raised the timeout to 90 s, and other files' pieces restarted it.
  2. A downloader without a lease or origin access asked no server for 55 s while other files arrived.
  3. An offer counted even after its neighbor had gone.
- **Fix:** Two earlier fixes each exempted one combination of results. Now the download remembers that half of the content servers have denied the file. It is then lost,
  unless there is evidence of a queue: a holder, a connected offerer, a busy answer, or a working session that has not denied it. A lost file fails after 20 s.
  An awaited file without a peer source asks the origin's session after 20 s, which costs no second copy.
- **Rejected on paper:** A fixed limit for every download fails files that wait for their turn in a slow storm. Asking the session in a storm too would
  connect all of its downloaders to the origin.
- **Result:** Six peers with a stopped replica and another download: none had ended after 60 s, and now all have after 41 s.
- **Failed first version:** One denial sufficed. With one lagging replica and the other two servers stopped for 40 s, apt then failed after 23 to 36 s,
  where it had succeeded after 41 s. A majority has each acknowledged file, so only a denial by half of the servers shows that it is lost.
- **Limits:** Other downloads still extend the wait without a tracker's reply, or while a server answers that it is busy. With 32 or more other downloaders, cause 2 remains.
- **Tests:** `recovery/stopped-replica-does-not-delay-lost-file.py`, `TestOtherDownloadsDelayTheFailureOnlyOfABlobThatMayBeQueued`, `TestDenialBesideAFailingContentServerIsNotBusy`,
  `TestDenialByFewerThanHalfOfTheContentServersIsLag`, `apt/upgrade-survives-outage-beside-lagging-replica.py`.
