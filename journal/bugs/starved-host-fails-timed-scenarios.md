# Six timed scenarios failed on a starved host

- **Found by:** runs of the scenarios at a load of 190 to 280 on 32 cores.
- **Symptom:** Each failed once, and passes with the same code, and with 0.3.0, at a load of 75.

| Script | Observation | Cause, inferred |
|---|---|---|
| `lowered-limit-keeps-live-files.py` | A publish of 5,500 files exceeded 25 s. | Processor time |
| `unavailable-file-fails-promptly.py` | 16.4 s against 15 | Processor time for 30 peers |
| `prefetch-wait-is-limited.py --other-base` | No prefetch within 60 s | Its query of apt was starved. |
| `replicas-serve-like-the-origin.py` | 78 MB against 72 | Starved peers fall back to the servers. |
| `hung-origin-fails-files-together.py` | Answers came in groups, 11 s apart. | The downloads started late, so each group had its own timeout. |
| `upgrade-stays-parallel-after-mirror-pause.py` | 24 of 100 packages in 30 s, which is one at a time. 16 further runs passed, as did 16 of 0.3.0. | `wouldDelayEarlierFile` sustains itself once it applies, if every request takes over 1 s. |

- **Fix:** The last row was [a bug of the scheduler](distant-mirror-served-one-file-at-a-time.md). The first script's commands may now take 300 s, because they are only its set-up.
- **Open:** The daemons' logs were not kept, so no other cause is proved.
