# A rebuilt origin dropped the history of a replica that returned late

- **Found by:** the model tester `break-copies`.
- **Symptom:** `generations` omitted three acknowledged publishes.
- **Cause:** The origin ignored every copied generation up to its own last publish.
- **Fix:** The publish log records the gaps between a publish's parent and the previous own publish. A replica may fill those. An intact origin has none.
- **Cost:** An optional field in `publish-log.json`.
- **Test:** `history-survives-publish-beside-lagging-replica.py`.
