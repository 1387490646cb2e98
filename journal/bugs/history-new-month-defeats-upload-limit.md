# A new month defeated the monthly upload limit

- **Found by:** the model tester `history`. 0.2.0 has the bug too.
- **Symptom:** A peer that was at its limit uploaded 40 MB against a limit of 2 MB in the next month, while its status showed a pause (N3).
- **Cause:** A publish enabled the uploads of the new month before the quota's timer had noticed that month. When the limit was reached again, the quota's callback saw no change and did not apply the policy.
- **Fix:** The callback always applies the policy.
- **Test:** `history-new-month-defeats-upload-limit.py`.
