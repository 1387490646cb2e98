# A live package with an unknown architecture in its name got 404

- **Found by:** the model tester `history`.
- **Symptom:** `tool_1.0_aarch64.deb` of the arm64 index was not found.
- **Cause:** The name's suffix was trusted although the head has no such section.
- **Fix:** The peer then searches every section.
- **Cost:** An unknown path of that form loads all sections, as one without a suffix does.
- **Test:** `package-with-unconventional-name-is-served.py`
