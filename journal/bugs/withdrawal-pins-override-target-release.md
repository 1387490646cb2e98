# The pins overrode `-t SUITE`

- **Found by:** a model tester.
- **Symptom:** `apt-get install -t backports` exited 0 with the installed version, or with that of another suite.
- **Cause:** A pin of a version has precedence over the target release.
- **Fix:** An upgrade with a priority of 100 or less, below the candidate's, gets no pin. For other suites, the hook before dpkg refuses a substitute for the withdrawn version.
- **Cost:** Up to two plans for such an installation. If apt then has nothing to install, no hook runs, and it reports that the installed version is the newest.
- **Test:** `e2e/scenarios/withdrawal/pins-keep-target-release.py`.
