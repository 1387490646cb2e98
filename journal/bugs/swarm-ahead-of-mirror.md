# Lists from the swarm named packages that apt's mirror lacked

- **Found by:** the model tester `client`.
- **Symptom:** With a full or stopped peer, the upgrade failed with 404 until the mirror had synchronized.
- **Cause:** The only fall-back was the mirror, and apt does not return to an older release file.
- **Fix:** After the mirror's 404, the method requests the file from the origin. An https source with an http origin
  follows its mirror. For containers, see [desktop-container-ahead-of-mirror.md](desktop-container-ahead-of-mirror.md).
- **Cost:** The origin serves these files.
- **Test:** `e2e/scenarios/apt/install-works-ahead-of-mirror.py`.
