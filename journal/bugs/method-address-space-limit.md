# The method died under an address space limit

- **Found by:** a model that reproduced public bug reports.
- **Symptom:** `apt-get update` failed with `ulimit -v 524288`.
- **Cause:** Go's runtime reserves more address space at its start.
- **Fix:** Below 2 GiB the launcher starts apt's own method, unless the peer is on hold. The dpkg hook is a shell
  script, so withdrawals still apply.
- **Cost:** No swarm under such a limit.
- **Test:** `e2e/scenarios/packaging/programs-run-under-address-space-limit.py`.
