# A failed update left the record of a keyring in apt's directory

- **Found by:** `TestAptBehavesAsWithoutPkgswarm`.
- **Symptom:** `lists/partial` had a file `..._Signed-By`, which stock apt lacks.
- **Cause:** The fix for a redirected `Release` relied on apt's cleaning, which a failed update skips.
- **Fix:** The method deletes its records when it ends.
- **Test:** `TestAptBehavesAsWithoutPkgswarm`
