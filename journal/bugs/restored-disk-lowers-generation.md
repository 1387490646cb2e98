# A peer with a restored disk showed an earlier generation

- **Found by:** the model tester `store`.
- **Symptom:** Started without servers, the gateway and `status` went from generation 2 to 1.
- **Cause:** Only release files needed a confirmation.
- **Fix:** After a start, every mutable path needs a source's answer and the switch. **Still open:** `status`, `list`
  and `get` use the restored generation until a source answers. Such a peer has no record of the later one, and a
  restored disk image equals a disk after a restart, so `store-restored-disk-lowers-generation` still fails.
- **Cost:** A peer that starts without any source answers mutable paths with 503.
- **Test:** `e2e/scenarios/store-restored-disk-serves-earlier-content.py`.
