# A former export kept files that were evicted at the start

- **Found by:** a full CI run.
- **Symptom:** `export-spare` kept two packages, one of them withdrawn. The [fix of removals](removal-crosses-mount.md) caused it.
- **Cause:** The tree's removal ran beside the eviction for a lowered limit, and no longer recognized the links of evicted files.
- **Fix:** It precedes the start of the other components.
- **Cost:** The first start without an export waits for that removal.
- **Test:** `ended-export-releases-archive.py`
