# The roster published a URL's password

- **Found by:** the model tester `operator2`.
- **Symptom:** `roster add-mirror http://user:password@host` succeeded, and `.pkgswarm/state` had the password. So did `rotate-key --origin`.
- **Cause:** Only `serve` and `join` called `CheckPublicURL`.
- **Fix:** `Roster.ValidateAddedURLs` calls it, for `init`, every roster change and `rotate-key`. A listed URL stays valid, so that it can be removed.
- **Cost:** A new URL with a query is refused too.
- **Test:** `roster-does-not-publish-credentials.py`
