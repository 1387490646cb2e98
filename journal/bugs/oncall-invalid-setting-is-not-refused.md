# Two invalid settings of a peer did not exit 78

- **Found by:** the model tester `oncall`.
- **Showed as:** A `region` of 65 bytes was accepted, and every tracker closed the connection. `listen = "systemd"` exited 1 without the file and key.
- **Cause:** The peer's validation lacked both rules. Only servers accept an activated `listen`.
- **Fix:** Both are configuration errors.
- **Test:** `e2e/scenarios/cli/invalid-setting-is-refused.py`.
