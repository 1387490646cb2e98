# `join --archive-url` accepted the peer's state of another swarm

- **Found by:** a model-run [independent check](../independent-checks.md#serve-join-and-the-report).
- **Symptom:** On a machine without `swarm.toml` but with its former state directory, `join` installed the file, and the peer then refused to start.
- **Cause:** `join` relied on the check of `apt enable`, which reads no swarm file when it gets `--archive-url`.
- **Fix:** `join` always compares the peer's swarm with the new one, before it writes anything.
- **Test:** `serve/join-authenticates-swarm.py`.
