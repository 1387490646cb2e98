# A peer without a tracker dialed a resumed neighbor only at its next poll

- **Found by:** a model, as a lead. The model fixer `workers` reproduced it.
- **Symptom:** After its only neighbor had resumed, a peer that reached no server missed a generation until its next poll, which takes up to 30 s by default (N7). The peer's own resume caused no delay in six runs.
- **Cause:** A resume closes all sessions. The neighbor had a tracker and dialed nobody, and nothing made the peer dial before the poll.
- **Fix:** Without a tracker, a peer that has lost its last session dials 8 past neighbors up to three times, 2 s apart. A neighbor that is unreachable for longer is still dialed only by the poll.
- **Test:** `e2e/scenarios/network/resumed-peer-dials-neighbor-promptly.py`
- **Cost:** Up to 24 dials and 3 LAN queries for each such loss, and a timer of 2 s while no tracker is connected.
