# Four retired paths hid a live one

- **Found by:** the model tester `publish`.
- **Symptom:** A peer answered 404 without asking the mirror.
- **Cause:** `LocateKey` stopped after the four newest rows.
- **Fix:** It lists live paths first.
- **Test:** `e2e/scenarios/publish/live-file-with-four-retired-paths-is-served.py`.
