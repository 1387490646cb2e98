# A package that an index listed later counted as retired

- **Found by:** the model tester `history`.
- **Symptom:** `clean` deleted a complete live package.
- **Cause:** It moved from the common section to one that the peer had not loaded.
- **Fix:** A request for a package requests the section that its name implies.
- **Cost:** That section's index, once.
- **Test:** `live-file-of-unloaded-section-is-kept.py --listed-later`
