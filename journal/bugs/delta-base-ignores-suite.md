# The bases of deltas ignored suites

- **Found by:** the model tester `user`.
- **Symptom:** With one build for each of four suites, the machine of the oldest downloaded its whole package.
- **Cause:** The bases were the three highest lower versions of the whole archive, with one file for each version.
- **Fix:** The version that the same `Packages` file listed before is the first base. A publish already parses each index, so it keeps 8 bytes for each entry until the next one. The earlier bases remain as alternatives: a machine with a point release has a later version than its security suite listed. Pairing removed and added files by version was rejected, because many archives keep old files in the pool.
- **Cost:** At most one more build for each suite. With 6,000 packages, a publish took 1.5 to 1.7 s of processor time, and 1.6 to 2.0 s without the fix (four runs each, on a loaded host). The first publish after a start parses the replaced indexes from the store, if a package has several live lower versions. `prepare-deltas` knows no suite. A delta that is still pending at a restart or at the next publish is built, but may count as an alternative.
- **Test:** `delta/each-suite-gets-usable-delta.py`.
