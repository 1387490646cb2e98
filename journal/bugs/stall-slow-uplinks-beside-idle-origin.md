# Three slow peers exchange a large file beside an idle origin

- **Found by:** a run of `pkgswarm-bench faulty-generations` with 1,000 peers; reproduced by the model tester `stall`.
- **Symptom:** The only three downloaders of 64 MB needed about 65 s more after the servers had become idle.
- **Cause:** The origin sends each piece once, and the trackers' budget for supplements is half of the first copies. The rest crosses uplinks of 2 Mbit/s, which is above the fallback's threshold. For that run this is inferred: the peers' uplinks were in use meanwhile, and their [stall warnings](stall-paced-origin-session-blocks-fallback.md) precede the idle period.
- **Open:** No fix was tried. N13 and N16 describe this behavior, and a larger budget [exceeds the limit on server bytes](../supplementary-leases.md).
- **Test:** `e2e/scenarios/transfer/slow-uplinks-yield-to-idle-origin.py`, an expected failure.
