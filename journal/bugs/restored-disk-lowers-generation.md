# A peer with a restored disk showed an earlier generation

- **Found by:** the model tester `store`.
- **Symptom:** Started without servers, the gateway and `status` went from generation 2 to 1.
- **Cause:** Only release files needed a confirmation.
- **Fix:** After a start, the gateway and `get` use a mutable path only after a source's answer and the switch.
  The model tester `replica` found that `status` was behind even with every server up. `status` and `list` now wait for the
  first switch, until 3 s after the start.
  A replica whose export is ahead [catches up from that](store-export-ahead-of-restored-state.md).
- **Not attempted:** a switch that takes longer still shows the restored generation. `latest_generation` then has the later one.
- **Still open, with no fix:** `status` and `list` show the restored generation until the switch completes
  (`e2e/scenarios/store/restored-disk-never-lowers-generation.py`). Take a peer that stops at generation 1. In one history it
  starts again without sources. In another it reaches generation 2, its disk image is restored, and it starts without sources.
  Its inputs are equal in both, so it reports the same number. The first history requires at least 1 and knows no 2,
  and the second requires at least 2. Reporting 0 is a decrease in both, and a refusal would disable `status`, the health
  check and `list` after every start without a network. Detecting a copied directory by its inode would not supply the number either.
- **Cost:** A peer that starts without any source answers mutable paths with 503, and `get` fails for them.
- **Test:** `e2e/scenarios/store/restored-disk-serves-current-content.py`, `e2e/scenarios/export/status-is-available-before-first-switch.py`.
