# The death of one of apt's own methods hung an update

- **Found by:** the model tester `client`.
- **Symptom:** If apt's https method was killed while pkgswarm followed a mirror's redirect for a release file, `apt-get update` never ended.
- **Cause:** Nothing answered the open requests of a private child method after its exit.
- **Fix:** They fail, and so does each later one. The update continues as after any other failure of the mirror.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/update-ends-after-method-crash.py`.
