# A large retired file waited for its only holder

- **Found by:** the simulator, in `old-lists` with seed 9501.
- **Symptom:** A retired file of 64 MB took 137 s from one holder, beside an idle origin.
- **Cause:** A retired file with holders never asked for a supplement, which is what leads a live rare file to the origin's session.
- **Fix:** It asks if a client would otherwise wait over 30 s more. The installation then takes 25 s, simulated.
- **Cost:** The origin sends most of such a file: 64 MB instead of 8 in that run, and 19% more over seeds 1 to 12.
- **Test:** `TestOnlyALongWaitForARetiredBlobAsksForASupplement`.

`random` with seed 9512 was listed with this bug, and has another cause. Its servers have 17.6 Mbit/s, are full throughout, and need 157 s for the 346 MB that no peer holds.
The slowest jobs wait for such files, while a quarter of the servers' bytes are fallbacks and supplements of others. Its p99 of 178 s still misses the target of 129 s. P7 holds, because mirrors alone need 3,662 s.
