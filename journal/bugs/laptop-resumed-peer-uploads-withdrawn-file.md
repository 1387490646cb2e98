# Resumed peer uploads withdrawn file

- **Found by:** the model tester `laptop`.
- **Symptom:** Two peers are suspended during a withdrawal, and resume while no server answers. One uploads the file to the other.
- **Cause:** A failed query ends the interruption in `headsource`.
- **Fix:** A suspension counts as a start: uploads wait for a server, or for a trusted neighbor that is current. A route change does not, because the failure of a router would then end sharing on its whole LAN.
- **Cost:** Peers that all resume while no server answers do not share until one does.
- **Test:** `e2e/scenarios/withdrawal/resumed-peer-uploads-no-withdrawn-file.py`.
