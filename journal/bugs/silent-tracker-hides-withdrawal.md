# A silent tracker hid a withdrawal from apt

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** With the peer's tracker paused, `apt-get download` delivered a package whose withdrawal had been acknowledged, although the origin and two trackers had it.
  So did a peer without a tracker, and a busy peer that had not yet read the pushed state.
- **Cause:** The peer told the withdrawal check that it was current unless it knew of an outage. A keepalive detects a silent tracker after up to 62 s.
  Without a tracker the state is as old as the last poll, whose interval 6c88b3ff raised from 30 s to 10 minutes in a large swarm. f16bded has the first gap too.
- **Fix:** The peer confirms its state for the check as it does for a release file, for at most 0.7 s. Otherwise the check asks the servers itself.
- **Cost:** One ping and one round trip for each run of apt. With `--download-only` it overlaps the download.
- **Rejected:** Reusing a confirmation of the last seconds, which would save the round trip after `apt update` but keep a gap.
- **Test:** `e2e/scenarios/withdrawal/silent-tracker-hides-no-withdrawal.py`.
