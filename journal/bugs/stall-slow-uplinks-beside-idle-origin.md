# Three slow peers exchange a large file beside an idle origin

- **Found by:** a run of `pkgswarm-bench faulty-generations` with 1,000 peers; reproduced by the model tester `stall`.
- **Symptom:** The only three downloaders of 64 MB needed about 65 s more after the servers had become idle.
- **Cause:** The origin sends each piece once, and the trackers' budget for supplements is half of the first copies. The rest crosses uplinks of 2 Mbit/s, which is above the fallback's threshold. For that run this is inferred: the peers' uplinks were in use meanwhile, and their [stall warnings](stall-paced-origin-session-blocks-fallback.md) precede the idle period.
- **Rejected:** A larger budget [exceeds the limit on server bytes](../supplementary-leases.md). Second copies for every rare download that is twice past its deadline raised the simulated storm's fallback bytes from 6 to 10 MB, and cannot help here, because the three slow peers set the deadline themselves.
- **Fix:** A waiting download of a rare file asks for second copies if its rest would take over 30 s and fewer than 7 neighbors download. The origin sends them last. The rule never applied in 8 simulated storms, and the three peers finish within 7 s.
- **Test:** `e2e/scenarios/transfer/slow-uplinks-yield-to-idle-origin.py`.
