# A peer that does not upload got its 404 late

- **Found by:** the model tester `network`.
- **Symptom:** With `--sharing off` and another download running, a file that nobody had got 404 after 61 s.
- **Cause:** Other files' pieces stopped postponing the fallback only once the origin's session had reported the file as missing. Such a peer has no origin session.
- **Fix:** For it, no holder and no offer suffice.
- **Cost:** It takes a file from the servers if that has no holder and nobody offers it within 10 s.
- **Test:** `e2e/scenarios/transfer/passive-peer-does-not-delay-404.py`.
