# Lists stayed ahead without a pending upgrade

- **Found by:** the model tester `break-trust2`.
- **Symptom:** With every server down, a new package failed to install after each update.
- **Cause:** A peer counted as storing an upgrade of no files.
- **Fix:** It no longer does.
- **Cost:** During such an outage, the lists return even if other peers have the later packages.
- **Test:** `e2e/scenarios/apt/installation-works-after-return-to-mirror.py`
