# A withdrawal test assumed a pause below 10 s

- **Found by:** CI, on dabb92e.
- **Showed as:** `TestReturningPeerAppliesAWithdrawalBeforeItUploads` failed with `copies on the returning peer: expected 0, actual 1`. The neighbor had logged `reconnecting after a suspension or a route change`.
- **Cause:** The test pauses a neighbor during a withdrawal, and takes its later 404 as proof that the returning peer has told it. On a starved host the pause took over 10 s, which counts as a suspension. The neighbor then asked the mirror itself, and had the answer 0.4 s before the returning peer. The product was right. With an added pause of 11 s, 4 of 4 runs failed.
- **Fix:** The peers have their own addresses, and the mirror refuses the neighbor's state requests. Every assertion remains, and one is added.
- **Test:** The same test, with a short and a long pause. Both fail with a build that uploads before it has learned missed withdrawals.
