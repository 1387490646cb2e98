# `serve` never published upstreams that apt uses

- **Found by:** the model testers `assumptions` and `reports`.
- **Symptom:** A local time zone, a line without a colon, a leading slash, an entry with only MD5, an absent package or index, or an outdated compression stopped the suite for good.
- **Cause:** `serve` applied the rules for an archive's owner.
- **Fix:** It parses as apt does, and omits and reports what is unusable ([decision](../following-an-upstream.md)).
- **Cost:** Each index that apt uses uncompressed is decompressed once more.
- **Test:** `serve/upstream-that-apt-accepts-is-followed.py`, `serve/serve-ignores-index-that-apt-skips.py` and `serve/omitted-package-is-reported-and-added.py`.
