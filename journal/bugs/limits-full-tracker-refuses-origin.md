# A full tracker refused the origin

- **Found by:** the model tester `limits`.
- **Symptom:** With every tracker at `--max-connections`, each publish of a restarted origin failed. So it did at the limit for one address and at the limit of open files, and a restarted tracker never voted.
- **Cause:** The limits applied before the handshake, where all clients look alike. None of them followed `RLIMIT_NOFILE`.
- **Fix:** The limits apply after the ClientHello, and the protocols of the origin and the trackers have 256 further connections. The tracker divides its descriptors at its start.
  The sessions of a content server had the same mistake, and now get at most a quarter of its descriptors.
- **Cost:** Under a limit of 1,024 open files a tracker admits 768 peers, and tests 64 at a time for reachability.
- **Test:** `e2e/scenarios/publish/full-tracker-admits-origin.py` and `exhausted-tracker-admits-servers.py`; `internal/network/transport/handshakeadmission_test.go`
