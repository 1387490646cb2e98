# A package upgrade erased the recorded gateway key

- **Found by:** the model tester `break-trust1`.
- **Symptom:** A process without a key on the stopped peer's port ended a container's hold and withdrawals when the package was upgraded.
- **Cause:** `postinst` runs `apt enable`, which counted as the owner's consent to any gateway.
- **Fix:** `postinst` passes the hidden flag `--keep-gateway-key`, with which the command verifies the gateway as the method does.
- **Cost:** `dpkg-reconfigure` does not accept a new peer either; `apt enable` does.
- **Test:** `package-upgrade-keeps-gateway-key.py`.
