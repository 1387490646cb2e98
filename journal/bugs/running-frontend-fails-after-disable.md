# A running frontend failed after `apt disable`

- **Found by:** a model tester.
- **Symptom:** "The method driver could not be found", for every download of packagekitd or python-apt.
- **Cause:** It had read the launchers' paths, and `apt disable` deleted them.
- **Fix:** If a process has loaded apt's library, the launchers become links to apt's own methods. A link to their directory was rejected, because `apt enable` would overwrite them through it.
- **Cost:** Eight links stay until the purge. A frontend that started before `apt enable` still needs a restart, because it runs no program of pkgswarm.
- **Test:** `apt/running-frontend-survives-disable.py`
