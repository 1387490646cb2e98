# A rename on tmpfs was acknowledged with a corrupt stored copy

- **Found by:** the model tester `archive`.
- **Symptom:** The origin could not serve the new path.
- **Cause:** The verification was skipped for content that was live under any path, if its hash was known without an import.
- **Fix:** It is skipped only for content that is live under the same path.
- **Cost:** One read of the stored copy for each new path.
- **Test:** `e2e/scenarios/publish/rename-on-tmpfs-is-verified.py`
