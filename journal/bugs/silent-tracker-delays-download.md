# A silent tracker delayed a download by 2 to 6 s

- **Found by:** a model tester.
- **Symptom:** 100 kB took 2 s beside a paused tracker, and 6 s if all were paused.
- **Cause:** A download used spare mirror capacity only after a reply, or after the failover had failed.
- **Fix:** After 0.5 s without a reply, a client's download acts as without a tracker. The [sample of the neighbors](../tracker-outage.md) keeps a storm from the mirrors. The wait is now 0.5 to 0.6 s.
- **Cost:** With a round trip above 0.5 s to the tracker, the first requests of a wait can go to a mirror. In a storm, whose queues delay replies, the load time extends the 0.5 s up to 2 s. Beside mirrors that all have a signed rate, or lack the file, the delay remains.
- **Test:** `TestSilentTrackerLeadsOnlyAClientToAnUnratedMirror`, `e2e/scenarios/transfer/silent-tracker-does-not-delay-download.py`
