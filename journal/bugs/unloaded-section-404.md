# Live files of an unloaded section got 404

- **Found by:** the model testers `client`, `aging`.
- **Symptom:** By-hash paths of `Contents-ARCH` and unusual source files were unknown.
- **Cause:** The peer inferred the section from the name alone.
- **Fix:** For such a name, the gateway and `get` load further sections until one has it. The apt method still uses its
  mirror.
- **Cost:** A request for an absent path of that form makes the peer follow every section.
- **Test:** `e2e/scenarios/store/unloaded-section-is-served.py`, `e2e/scenarios/store/by-hash-of-other-architecture-is-served.py`.
