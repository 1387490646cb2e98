# A source package failed after a redirect to a lagging host

- **Found by:** the model tester `workstation`.
- **Symptom:** The peer stopped after `apt-get update`, and `apt-get source` failed with 404.
- **Cause:** The request has no `Target-Repo-URI`, so the method of the redirect's host did not recognize the archive or ask the origin.
- **Fix:** The mirror's method follows the redirect of such a request, and then asks the origin. After any failure, apt gets the redirect.
- **Cost:** A failing target gets one more request, so a hung one adds one timeout.
- **Not covered:** A lagging target that answers 401 without credentials that only root can read.
- **Test:** `e2e/scenarios/apt/redirected-source-package-downloads.py`.
