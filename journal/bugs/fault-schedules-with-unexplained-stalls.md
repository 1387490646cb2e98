# Fault schedules with unexplained stalls

- **Found by:** earlier campaigns of `pkgswarm-bench faults`.
- **Symptom:** With seed 21017, a replica's switch missed the limit of 5 s. With 1,200 files, b9e6a2a published nothing for
  2 minutes after its origin lost its disk, and a replica's first switch did not finish. On 2 cores, nine schedules with
  the race detector exceeded 2 minutes.
- **Cause:** Not found, because nothing recurred and the logs are gone. The unchanged schedules passed once each, with
  their limits, at load averages of 60 to 200 on 32 cores: 21017 with 12 peers, and with 10 peers all seeds of that
  campaign that have 1,200 files (20004, 20005, 20007 and 20015). Seed 20007 has an origin with an empty disk.
  The run on 2 cores was not repeated.
- **Fix:** None of its own. The fault test starts all its schedules at once again.
- **Test:** `pkgswarm-bench faults --peers COUNT --schedules 1 --seed SEED`.
