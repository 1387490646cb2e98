# A redirect loop skipped the deferred origin

- **Found by:** the model tester `retries`.
- **Symptom:** A download failed if the origin paused and the second mirror redirected to the lagging first one. 6bd1ef6 caused it.
- **Cause:** apt rejects such a redirect without another request to a method.
- **Fix:** A deferred request to the origin precedes any redirect. A hung origin therefore delays a redirecting second mirror by apt's timeout.
- **Test:** `e2e/scenarios/apt/redirect-loop-reaches-deferred-origin.py`.
