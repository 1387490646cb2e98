# A held peer could not load another architecture

- **Found by:** the model tester `aging`.
- **Symptom:** Ten publishes into a hold, a live package of another architecture got 503.
- **Cause:** The origin deletes the snapshots of a head after 8 heads or 10 minutes, but a hold has no time limit.
- **Fix:** A held peer fetches the snapshots of its unloaded sections and the retired lists in the background, and repeats that until it has them.
- **Cost:** One download of those objects for each hold. A hold that is older than the upgrade may find them deleted.
- **Test:** `e2e/scenarios/withdrawal/held-peer-loads-architecture.py`
