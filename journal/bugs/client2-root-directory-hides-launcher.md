# apt's `RootDir` hid the launchers

- **Found by:** the model tester `client2`.
- **Symptom:** `apt-get -o RootDir=/target update` failed: the method driver could not be found.
- **Cause:** apt prepends `RootDir` to every path of its configuration, also to an absolute one.
- **Fix:** Each launcher's path starts with sixteen `/..`, which lead back to `/`. pkgswarm prepends `RootDir` to apt's directories, and so treats it like `Dir`.
- **Cost:** The paths in `00-pkgswarm` are longer. A `RootDir` of more than 16 levels still fails.
- **Test:** `e2e/scenarios/apt/root-directory-option-works.py`.
