# Fault schedules with unexplained stalls

- **Found by:** earlier campaigns of `pkgswarm-bench faults`.
- **Symptom:** With seed 21017, a replica's switch missed the limit of 5 s. With 1,200 files, b9e6a2a published nothing for
  2 minutes after its origin lost its disk, and a replica's first switch did not finish. On 2 cores, nine schedules with
  the race detector exceeded 2 minutes.
- **Cause:** Not found, because the logs are gone. The unchanged schedules passed once each, with
  their limits, at load averages of 60 to 200 on 32 cores: 21017 with 12 peers, and with 10 peers all seeds of that
  campaign that have 1,200 files (20004, 20005, 20007 and 20015). Seed 20007 has an origin with an empty disk.
- **Repeated on 2 cores:** At dabb92e, with the race detector, 6 and 7 of the nine schedules failed in two runs, with the
  same symptoms. The cores were shared with other load. In the second run, sampled peers waited over 30 times as long for
  a processor as they ran. Both late replicas were waiting for the test's FUSE server in nearly every sample, and kept
  writing. In the two examined schedules without a publish, the runner killed each attempt at its timeout.
- **Repeated with 1,200 files:** Seeds 20005, 20007 and 20015 passed. **20004 failed** at load averages of 200 and more:
  the replica on FUSE needed 117 s for one switch, fell two generations behind, and answered `InRelease` with 503 after
  100 s. It logged no stalled download, and another peer switched within 3 s. Starvation was suspected, wrongly.
- **20004 again, at 78a5a7d:** It failed in the same way. The replica's switches took 10 to 43 s on a lightly loaded host,
  and 75 to 93 s once CI ran beside it, so two in a row exceeded the gateway's 100 s (A12).
- **The site schedule of CI** missed the replica's 5 s limit once beside other load. Stack samples of three further runs show
  that time in the export: linking, syncing and deleting whole trees on FUSE, and waiting for the commit lock.
  That switch took 1.3 to 4.6 s in five passing runs under load.
- **Fix:** The growth with seed 20004 was [a defect of the test's file system](fault-disk-slows-with-deleted-directories.md). The other
  symptoms have no fix of their own. The fault test starts all its schedules at once again.
- **Test:** `pkgswarm-bench faults --peers COUNT --schedules 1 --seed SEED`.
