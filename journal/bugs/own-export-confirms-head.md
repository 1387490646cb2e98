# An exporting peer confirmed its head at its own export

- **Found by:** the [recorder](../recorded-features.md), with sites and seed 12.
- **Symptom:** An exporting peer that was cut off from every other server answered `InRelease` with an outdated generation.
- **Cause:** Any mirror with the peer's head confirmed it, and one of the roster's mirrors served that peer's export.
- **Fix:** No mirror confirms the head of an exporting peer. It still adopts a newer head from one. Recognizing its own export by the export's
  identity was not tried: a copy that rsync made from it is just as old.
- **Cost:** While it reaches no tracker, origin or replica, its gateway refuses release files. After a start in that state, it uploads only once
  a trusted neighbor is current. Its export stays available.
- **Test:** `export/own-export-confirms-no-head.py`. The history checker lost its exemption for this case.
