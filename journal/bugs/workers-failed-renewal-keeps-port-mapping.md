# A failed renewal skipped the removal of the port mapping

- **Found by:** a model, as a lead. The model fixer `workers` reproduced it.
- **Symptom:** A peer that stopped after a refused renewal left the port open until the mapping expired (N9).
- **Cause:** The failure replaced the mapping with an empty one.
- **Fix:** The last granted mapping is kept, and removed unless it has expired, because its port may then belong to another host. Retries request its external port.
- **Test:** `e2e/scenarios/network/failed-renewal-ends-port-mapping.py`
- **Cost:** A stop can wait 1 s for a router that is silent.
