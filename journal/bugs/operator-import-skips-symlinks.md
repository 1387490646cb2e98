# `import` silently skipped symbolic links

- **Found by:** the model tester `operator`.
- **Symptom:** A `pool` that links to another disk gave only zero counts.
- **Cause:** Only regular files were counted.
- **Fix:** A link that leaves the directory is logged and counted as unreadable. It is not followed, so its target needs its own `import`.
- **Test:** `e2e/scenarios/cli/import-follows-symlinks.py`
