# apt 2.6 hung if a failed mirror's host had a second repository

- **Found by:** the model tester `failover`.
- **Symptom:** The mirror refused connections. `apt-get update` never ended, where stock apt ends after 7 s. With http, 0.2.0 hangs too.
- **Cause:** A deadlock in `apt-pkg/acquire.cc` of apt 2.6.1. `Queue::Enqueue` starts an item only if it is the queue's only one, and `Run`
  resumes a delayed retry only if that is the first. The peer's `InRelease` made apt insert indexes before the other repository's delayed
  retry while no request was open. Stock apt gets no success from a dead host, so it adds no item. apt 3 sorts delayed items first.
- **Fix:** While apt delays the retry of an index, the method keeps one request open: an auxiliary request to the same queue, which it
  answers itself after the delay. That result makes apt start every item. The cost is that indexes can wait for the end of a delay,
  and that apt's line numbers have gaps.
- **Failed attempt:** The method withheld transient failures until 1 s after the peer's release file. apt still hung with a suite without
  `InRelease`, and with a slow `gpgv` method.
- **Rejected:** `Acquire::Retries::Delay "false"`. Every other method would use up its retries at once.
- **Test:** `e2e/scenarios/apt/second-repository-does-not-stall-apt.py` and its variants.
