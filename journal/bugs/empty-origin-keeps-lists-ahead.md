# An origin without its store keeps apt's lists ahead

- **Found by:** the model tester `history2`, in the recorded run with seed 70113.
- **Symptom:** After a restore without replicas, every update keeps the lists, and every upgrade gets 404.
- **Cause:** A signed state counts as proof that the server can deliver.
- **Open:** Not tried. The probe would have to ask for a file of the pending upgrade.
- **Test:** `upgrade-succeeds-after-update-beside-empty-origin.py`. `new-package-installs-after-update-without-servers.py`, of the same run, is fixed.
