# Tests that changed with the second fixes of lists that are ahead

| Test | Change | Reason |
|---|---|---|
| `packaging/reinstallation-keeps-archives.py` | A third round, with a named source | The review found that it could not see a lost `Named-URLs`. The first two rounds are unchanged. |
| `apt/installation-works-after-return-to-mirror.py` | The added variant `--detached` | No scenario showed a return with `Release.gpg`. |
| `TestListsReturnOnlyIfTheSwarmCannotDeliverAndTheMirrorIsNoRollback`, `TestReleaseThatCannotBeIdentifiedIsLater` | Added cases | The new rules. The earlier cases are unchanged. |
