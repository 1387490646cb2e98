# The packaged README had dead links

- **Found by:** the model tester `oncall`.
- **Showed as:** 43 links to `e2e/scenarios/`, which the package lacks.
- **Cause:** `packaging/build` rewrites links by a list of directories, and the known issues added one.
- **Fix:** The list has `e2e/`.
- **Test:** `e2e/scenarios/packaging/packaged-readme-links-resolve.py`.
