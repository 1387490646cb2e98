# An origin without its store keeps apt's lists ahead

- **Found by:** the model tester `history2`, in the recorded run with seed 70113.
- **Symptom:** After a restore without replicas, every update keeps the lists, and every upgrade gets 404.
- **Cause:** A signed state counts as proof that the server can deliver.
- **Fix:** The method records a package that ends with 404, and [the probe asks for it](../lists-ahead-of-the-mirror.md#a-server-that-answers-and-lacks-the-packages).
- **Cost:** The first upgrade still fails, and says to update. The probe then has one more request.
- **Test:** `upgrade-succeeds-after-update-beside-empty-origin.py`. `new-package-installs-after-update-without-servers.py`, of the same run, is fixed.
