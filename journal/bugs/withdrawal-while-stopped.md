# A stopped peer misses a withdrawal

- **Found by:** the model tester `client`.
- **Symptom:** apt installed a package that was withdrawn after the peer had stopped.
- **Cause:** Only the peer receives and verifies the signed state.
- **Fix:** **Open.** No complete fix exists:
  1. While the peer is stopped, nothing on the machine differs between a run with the withdrawal and one without. The
     answers to stock apt's requests do not differ either: a withdrawal changes no signed list, and a static mirror keeps
     the package. The method would need a request of its own, in both runs.
  2. apt would have to wait for that answer, or install whenever the package arrives first. With a stopped peer,
     `docs/reference/apt.md` promises the mirror with "no delay", also on a machine that reaches no tracker and no origin.
  3. Only apt's mirror is known to be reachable. It need not have `.pkgswarm/` (`docs/guides/mirror-operator.md`), and its
     copy may be older than the withdrawal. A request for it also adds mirror load: the "stopped" cases of
     `TestAptBehavesAsWithoutPkgswarm` require exactly the requests of stock apt.

  A query that apt does not wait for would make the result depend on a race, so it was not built.
  `docs/reference/guarantees.md` and `docs/reference/apt.md` agree that a stopped peer learns of no new withdrawal, and that
  the known ones apply. With the packaged socket, apt starts the peer, which waits for the state.
- **Not tried:** A partial fix that the model tester `mirrorlist` proposed: one bounded request for the mirror's `.pkgswarm/state` beside the download.
- **Test:** `e2e/scenarios/client-jc1-withdrawal-while-stopped.py`.
