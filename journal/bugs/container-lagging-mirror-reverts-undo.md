# A container refuses a package whose withdrawal was undone

- **Found by:** the model tester `container`. It is a regression from [the recorded root key](hook-query-misses-withdrawal.md).
- **Status:** Open; a known issue.
- **Symptom:** The peer has learned an undo and stops, the origin is unreachable, and the mirror has only the withdrawal. In a container without the state directory, the hook refuses the package until one of them recovers (R9, G1).
- **Cause:** The container has no saved state, so it accepts the mirror's older roster.
- **Why it is open:** Every answer that the container gets is identical to that without the undo, in which case it must refuse. A state saved by the hook would help only after an installation between the undo and the peer's stop.
  No fix was tried. The recorded key stays, because without it the container installed withdrawn packages.
- **Test:** `e2e/scenarios/withdrawal/lagging-mirror-keeps-undo.py`, an expected failure.
