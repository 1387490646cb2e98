# A moved replica refused its own export

- **Found by:** the model tester `steward`; reproduced by the model fixer `powercut`.
- **Symptom:** After SIGTERM and `rsync -aH`, the peer exited with "it contains pool/..., which an export would delete".
- **Cause:** A moved tree is accepted if each file is a link into the store or is in the spare tree. An expired package leaves both before it leaves the export, and the peer had stopped in between.
- **Fix:** The previous generation's tree counts too, and keeps a file for as long as the export links it.
- **Remaining:** The expired file then goes to `.pkgswarm-preserved-NAME`, like any unstored file of a moved tree. The refusal is still possible if a full disk has cost the previous tree, or if there is none yet.
- **Test:** `e2e/scenarios/export/moved-peer-accepts-own-export.py`. Its stop is a race, which the earlier code lost in three of three runs. No test isolates the change to the previous tree's pruning.
