# Disk fault tests timed out on a contended virtual machine

- **Found by:** two full test runs.
- **Symptom:** A download of 4 MB to the test disk exceeded its minute before any fault was injected.
- **Cause:** The test process serves that disk over FUSE. With the race detector in that process, and about half of the processor time
  stolen by the hypervisor, the five `TestDiskFaultIn…` tests took 334 s alone, and 7 of 20 cases failed.
- **Fix:** CI runs these tests in a stage of their own. There and in the fault schedules, only the daemons have the race detector
  (`-race-daemons`). The five tests then passed in 84 s on the same machine. No limit, seed or workload changed.
