# A redirecting entry of a mirror list sent apt to the origin

- **Found by:** the model tester `laptop`.
- **Symptom:** With a stopped peer, every package came from the origin, although the redirect's target had it. A hung origin cost two timeouts for each package.
- **Cause:** daa9370 made `useOrigin` treat every redirect as a missing file, and c182c74 passed every redirect of a list to it.
- **Fix:** A redirect counts as a missing file only after the method has followed it to a host that lacks the file.
- **Test:** `e2e/scenarios/apt/redirecting-mirror-spares-origin.py`.
