# An installation stalled before its last files

- **Found by:** a model tester.
- **Symptom:** Among short-lived machines, some received almost nothing for 3 to 11 s beside idle mirrors.
- **Cause:** The only holder of a small file had left. In a storm, the node asked the tracker again only after half of its upgrade's age.
- **Fix:** A stalled client with at most 1 MiB left asks at once. See [the measurements](../stalls-of-departing-machines.md).
- **Cost:** 1% more simulated server bytes, and more requests to the tracker from such clients. Refused requests still back off.
- **Test:** `TestStalledClientSoonAsksForItsLastFiles`; the benchmark `departing-installs`.
