# `join` over http accepted a replayed roster

- **Found by:** a review of `serve`; the script is a model tester's.
- **Symptom:** With the right `--root-key`, the network could make `join` install removed servers, or a false creation time.
- **Cause:** A signature shows no freshness, and nothing signs the swarm file's sequence.
- **Fix:** `join` asks the roster's trackers over TLS, follows newer rosters, and fails unless a tracker of the newest one answers. Each answer has the creation time of the tracker's swarm file.
- **Limit:** A tracker of 0.3.0 sends no creation time, so `join` warns; failing would break a rolling upgrade. Only an origin that is restored from that file uses the time. Whoever has the key of a removed tracker and controls the network can still confirm that tracker's roster.
- **Cost:** One TLS handshake, or 1 s while a tracker is down. Without a reachable tracker, `join` over http fails after 15 s.
- **Test:** `join-refuses-replayed-roster.py`, `join-over-http-needs-a-tracker.py`
