# A neighbor without data blocked the fallback

- **Found by:** the model tester `transfer`.
- **Symptom:** A 3 MB file never arrived, beside an idle mirror.
- **Cause:** Rejected pieces were accepted again at once, so none was left for servers.
- **Fix:** An overdue download accepts one piece from such a neighbor, and other sources may deliver it too. A neighbor that reconnects in time is still not banned.
- **Test:** `e2e/scenarios/transfer/rejecting-neighbor-allows-fallback.py`.
