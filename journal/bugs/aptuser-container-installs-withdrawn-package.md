# A container installed a cached, withdrawn package

- **Found by:** the model tester `aptuser`.
- **Symptom:** dpkg ran although the host's running peer had the withdrawal.
- **Cause:** The hook read only the peer's state directory.
- **Fix:** Without that file, the hook asks the gateway.
- **Test:** `e2e/scenarios/withdrawal/container-refuses-withdrawn-package.py`
