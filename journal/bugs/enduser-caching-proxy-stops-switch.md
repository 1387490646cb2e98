# A caching proxy stopped a generation switch

- **Found by:** the model tester `enduser`.
- **Symptom:** A peer that reached only a mirror, through a proxy with the previous `InRelease`, stayed on its generation.
- **Cause:** Requests for mutable paths had no `Cache-Control`.
- **Fix:** Transfers and probes of mutable paths send `max-age=0`.
- **Cost:** A cache revalidates each such request.
- **Test:** `e2e/scenarios/transfer/switch-works-behind-caching-proxy.py`.
