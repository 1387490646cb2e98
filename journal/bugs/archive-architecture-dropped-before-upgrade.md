# An architecture that 0.2.0 dropped had no retired list after the upgrade

- **Found by:** the model developer `publish`, from a lead of the model tester `archive`.
- **Symptom:** New peers, and the origin after a catalog rebuild, answered 404 for its retired packages.
- **Cause:** A build considered only the head's sections, and 0.2.0 had removed that one.
- **Fix:** A build adds each section that has retired entries. If the catalog is lost before the first such build, no record of the paths exists; the content stays available by hash.
- **Cost:** One pass over the catalog's path keys in each build; not measured.
- **Test:** `e2e/scenarios/store/architecture-dropped-before-upgrade-is-served.py`
