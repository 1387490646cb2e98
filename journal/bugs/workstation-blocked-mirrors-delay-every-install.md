# Blocked mirrors delayed every installation

- **Found by:** the model tester `workstation`.
- **Symptom:** A running peer joined a network that allowed the trackers, but HTTP only through apt's proxy. Each apt command waited 20 s.
- **Cause:** Only state queries recorded that no mirror is reachable. With a reliable tracker, they are 5 to 10 minutes apart.
- **Fix:** The mirror pool records it too, when a fetch fails while no mirror responds. Verified content from a mirror, or the next answered state query, clears it.
- **Cost:** After an outage of every mirror, and until one of those events, a file without data for 0.8 s comes from apt's mirror.
- **Test:** `e2e/scenarios/transfer/blocked-mirrors-do-not-delay-every-install.py`, `TestMirrorsAreUnreachableOnlyWhileNoneResponds`.
- **That cost was a bug too:** A peer that started before its mirror had the archive answered 504 for up to 10 minutes. A request without data now asks
  three mirrors for their state before that answer, within the same 0.8 s. A mirror without `.pkgswarm/` still counts only once it delivers content.
  Test: `transfer/recovered-mirror-prevents-504.py`.
