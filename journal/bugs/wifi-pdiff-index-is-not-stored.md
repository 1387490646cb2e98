# A generation lacked an index that has pdiffs

- **Found by:** the model tester `wifi`.
- **Showed as:** `apt update` exited 100 on a hold that outlasted the retention, or with the origin down and the mirror behind (B4, S13).
- **Cause:** 81b8e4d no longer required such an index for a switch, and required nothing in its place.
- **Fix:** That change is undone. The [delay](enduser-unused-contents-delays-update.md) that it removed is the lesser bug.
- **Test:** `e2e/scenarios/store/pdiff-index-is-stored.py`.
