# A loaded tracker did not recover from a pause

- **Found by:** the model tester `limits`.
- **Symptom:** 40 s after one pause of 8 s at 70% load, 6,135 of 8,000 peers were connected, and their number was falling.
- **Cause:** A peer closed its connection after 2 s of silence and dialed again. Each dial cost a handshake, a reachability test and an announce of all held keys, outside the tracker's admission.
  The tracker also computed the handshakes of clients that had left. That work made further peers time out.
- **Fix:** A silent connection stays open, and is resumed if its tracker answers first. Handshakes are admitted after their ClientHello, through the queue of the announces, and waiting clients come first.
  [tracker-admission.md](../tracker-admission.md) has the design and the measurements.
- **Cost:** If a proxy that terminates TCP drops one connection silently, and no other tracker answers, the peer dials 15 s plus the reconnect window later than before. An overloaded tracker refuses a handshake after 3 s.
- **Test:** `e2e/scenarios/network/tracker-recovers-from-lost-processor-time.py`; `silence_test.go` in `internal/transfer/trackerclient`; `internal/tracker/handshakes_test.go`
