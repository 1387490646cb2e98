# A silent server was reported as failing

- **Found by:** an intermittent failure of `TestStallNamesASilentServer` on a loaded host.
- **Symptom:** The stall's cause was `servers_fail` while the mirror accepted requests and never answered.
- **Cause:** The first request's timeout and the threshold of a stall are both 10 s. If the timeout came first, the cause stayed `servers_fail`, although each retry hung too. Raising the threshold to 12 s in a scratch build reproduced the failure, and passed with the fix.
- **Fix:** A retry that has been open for 2.5 s gives `servers_silent`.
- **Test:** `TestStallNamesASilentRetryAfterAServerFailure`.
