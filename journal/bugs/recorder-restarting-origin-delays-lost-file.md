# A restarting origin delays the failure of a request for a lost file

- **Found by:** the history recorder, with seed 98101, and before that with the model tester `chain`'s seed 97103.
- **Symptom:** Requests for a package that nobody had, after its withdrawal was undone, got 503 after 100 s, or 404 after over 60 s (N14).
- **Cause:** The origin answers 503 for a missing file until it has tried every source, and each start begins that search again. Peers keep retrying meanwhile.
  The origin's search joins the swarm, so the peer saw another downloader and waited 90 s instead of 20 s.
- **Tried:** The search announces that it does not upload. One of two runs still exceeded 60 s, probably because the search also subscribes at the peer.
- **Fix:** Other downloaders extend the wait only for a server that fails or is busy. When every content server says that it lacks the file, they cannot get it there either.
- **Cost:** In a storm, a file that the origin needs over 20 s to restore, and that no replica, mirror or peer has, fails with 503 after 20 s instead of 90 s, as it did for a single downloader.
- **Test:** `e2e/scenarios/recovery/lost-file-fails-promptly-while-origin-restarts.py`, and `TestOtherDownloadersExtendNoWaitForAFileThatTheOriginLacks`.
