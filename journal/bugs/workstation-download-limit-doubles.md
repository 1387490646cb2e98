# apt received twice its `Dl-Limit`

- **Found by:** the model tester `workstation`.
- **Symptom:** With a limit of 200 KiB/s and packages from the archive and another repository, apt received 389 KiB/s, and stock apt 227 KiB/s.
- **Cause:** The peer and the stock method each apply the whole limit, and download concurrently.
- **Rejected, not attempted:** Alternating between the two could deadlock apt, because a download can move from the peer to the stock method
  and back while the gateway answers in order. Halving both limits would halve the rate of every download that uses only one of them.
- **Open.** `e2e/scenarios/workstation-download-limit-doubles.py` is an expected failure.
