# The space estimate misses containers and mirror lists

- **Found by:** the model tester `fallback`.
- **Symptom:** On a nearly full disk, dpkg stops halfway where stock apt succeeds.
- **Cause:** Without the state directory, the method read no `Installed-Size`. apt also starts one method for each host, and each sees only its share of the download.
- **Fix:** The method reads the sizes unless it knows that the space suffices. It then also finds apt's other methods in
  `/proc`, waits until apt has distributed its requests, and reads their packages from an abstract socket.
  That alone failed: after a mirror list's redirects, apt sends each method one request until that has a result.
  The method therefore answers it with a redirect to the same URI, which apt treats as a retry.
  A sum in the peer would race with the start of the other methods, and would miss other repositories.
- **Cost:** With a mirror list, each host's first package is downloaded last.
  The first request waits for the other methods to start, 2 s at most. The result stays an estimate: it omits the
  other methods if `/proc` hides them, and the requests beyond the first 1,000 of a queue until apt sends them.
- **Test:** `e2e/scenarios/apt/mirror-list-upgrade-fits-on-disk.py`, with `--container` and `--other-repository`.
  `method-mirror-list-failover.py` checks that the redirect changes no request to a mirror.
