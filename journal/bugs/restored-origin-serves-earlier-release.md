# A restored origin served an earlier release file

- **Found by:** a model tester.
- **Symptom:** Without a tracker majority, it served the release file of its backup beside the later signed state.
- **Cause:** Only the replicas compared their catalog with the head before they answered a mutable path.
- **Fix:** The origin waits up to 3 s for its catalog, and then answers 503.
- **Cost:** A request between the commit of a publish and that of the catalog waits for the latter.
- **Test:** `recovery/restored-origin-serves-no-earlier-release.py`
