# A swarm that had shrunk counted as a restart of the trackers

- **Found by:** a model tester. It was a regression of [this fix](tracker-restart-makes-files-rare.md).
- **Symptom:** After 14 of 44 peers had shut down between two publishes, 4 MB with one holder took 4.0 to 4.7 s beside an idle mirror, instead of 0.5 s.
- **Cause:** Any fall of the reported size by a quarter made the counts of holders incomplete for 2 minutes. The sample of the neighbors then made rare files common.
- **Fix:** The fall must be reported within 5 s of a new tracker connection. The download takes 0.5 s again.
- **Cost:** A peer that reconnects for another reason, such as a resume from suspend, to a swarm that has shrunk since its last report, still samples for up to 2 minutes.
  A peer that keeps its own tracker does not sample while the other trackers recover.
- **Test:** `TestSmallerSwarmMakesCountsIncompleteOnlyOnANewConnection`
