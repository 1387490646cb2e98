# A container ignored a hold that began after its last update

- **Found by:** the model tester `client`.
- **Symptom:** It installed a version that the held generation lacks, although the peer was running.
- **Cause:** Only an update renewed the container's copy of the hold.
- **Fix:** The hook before dpkg renews it too, with the same function.
- **Cost:** One more request to the gateway for each installation in a container, which takes 1 s if the peer hangs.
- **Test:** `e2e/scenarios/withdrawal/container-obeys-new-hold.py`.
