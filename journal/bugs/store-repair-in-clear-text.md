# A repair requested a package in clear text

- **Found by:** a model developer, by reading.
- **Symptom:** On a machine with an https source, `verify` fetched a corrupt package from an http mirror.
- **Cause:** A repair has no client, and so no TLS requirement.
- **Fix:** `peer.json` records that a client has used an https source. Repairs of packages then require TLS, except on a replica, which fetches everything.
- **Test:** `e2e/scenarios/store/repair-avoids-clear-text.py`
