# A restored replica lost retired packages at a later loss of its store or export

- **Found by:** the model tester `steward`.
- **Symptom:** After a state restore, the first switch skips the export's generation. The packages that the skipped generations
  retired stay exported, but a later loss of the store or the tree, or a copy without hard links, removes them from the export.
- **Cause:** The switch linked those files into the store by the signed retired lists, but gave them no catalog entries. Only the
  hard link between the store and the tree identified them.
- **Fix:** That switch also stages their entries (`Incoming.AddRetiredEntries`), so they are committed with the generation. It reads
  only stored lists and omits a missing or damaged one. `LoadRetired` was not used: it waits for a staged generation, and it ends
  the retention of unlisted files and counts more generations, both of which expire files earlier.
- **Cost:** One more read of the retired lists in such a switch. Since the entries exist, the collection may not load the lists, and
  so may not count the skipped generations: older retired files can stay that many generations longer.
- **By-hash indexes:** The model tester `skipped` showed the same loss for them. They get entries too, unless the catalog is rebuilt:
  there an entry would shorten their retention. One attempt to show the loss with a rebuilt catalog passed.
  The test is `e2e/scenarios/export/second-loss-keeps-by-hash-index.py`, also with `--tree`.
- **Test:** `e2e/scenarios/export/second-loss-keeps-retired-package.py`, also with `--tree`;
  `TestAddRetiredEntriesStagesSelectedEntriesOfIntactListsAndLearnsNoGeneration`.
