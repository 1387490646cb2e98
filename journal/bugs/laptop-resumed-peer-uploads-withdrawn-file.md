# Resumed peer uploads withdrawn file

- **Found by:** the model tester `laptop`.
- **Status:** Open; a known issue.
- **Symptom:** Two peers are suspended during a withdrawal, and resume while no server answers. One uploads the file to the other.
- **Cause:** A failed query ends the interruption in `headsource`.
- **Fix:** None was attempted. A refusal to upload would end sharing while the servers are down.
- **Test:** `e2e/scenarios/laptop-resumed-peer-uploads-withdrawn-file.py`, an expected failure.
