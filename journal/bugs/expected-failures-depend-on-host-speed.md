# Two expected failures could pass on a starved host

- **Found by:** the model tester `flakes`.
- **Showed as:** exit code 0, which fails the test of an expected failure.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `exchange-past-neighbor-missed-withdrawal.py` | It assumed that the peers had a session after a sleep of 2 s, although the origin could supply the shared file. | It waits for the tracker's probes, and the neighbor is the only source of that file. | With a build that delays probes by 5 s, 2 of 6 runs passed before, and 0 of 9 after. |
| `workstation-download-limit-doubles.py` | A delay of apt lowered the measured rate below the limit. | The limit must hold in each of four trials. | With a delay of 3 s, it exited 0 before, and 1 after. |
