# A prefetch ran apt's installation hooks

- **Found by:** the model tester `client`.
- **Symptom:** Each prefetch ran `APT::Install::Pre-Invoke`, and stored nothing if a hook failed, as one that needs root does.
- **Cause:** `apt-get --print-uris` runs those hooks, and the query cleared only `AptCli::Hooks`.
- **Fix:** It also clears `APT::Install::Pre-Invoke` and `Post-Invoke-Success`, the other hooks on that path.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/prefetch-runs-no-installation-hook.py`.
