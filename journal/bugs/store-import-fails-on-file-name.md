# One Latin-1 file name aborted `import`

- **Found by:** the model tester `store`.
- **Symptom:** `import` exited 1 with most packages left out.
- **Cause:** `fs.WalkDir` refuses names that are not UTF-8.
- **Fix:** `import` reads directories through `os.Root`.
- **Test:** `e2e/scenarios/cli/import-accepts-any-file-name.py`
