# A peer uploaded above its monthly limit after its clock was corrected

- **Found by:** the model tester `recovery`.
- **Symptom:** The clock returned to a month whose limit was reached. `status` showed the pause, but the peer uploaded 17 MB more.
- **Cause:** `uploadpolicy/quota.go` restored that month's count without a signal, so the policy was applied only at the next save.
- **Fix:** Every change of the month applies the policy.
- **Test:** `e2e/scenarios/network/corrected-clock-keeps-upload-limit.py`
