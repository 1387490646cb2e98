# `serve` logged a `join` command with the first URL

- **Found by:** the model tester `operator2`.
- **Symptom:** After `roster set-origin`, the logged command had the old URL.
- **Cause:** It read `swarm.toml`.
- **Fix:** It reads the stored roster.
- **Cost:** None.
- **Test:** `serve/serve-logs-current-join-command.py`.
