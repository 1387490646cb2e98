# A replica missed the 5 s limit of the liveness probe

- **Found by:** two full test runs on a contended virtual machine.
- **Symptom:** In two schedules of `TestPromisesHoldUnderEveryKindOfFault` with `-idle-host`, the replica's switch took over 5 s.
- **Cause:** Probably the export's many operations on the FUSE test disk, which one process served for all schedules at once.
  The replica had no download left, and its earlier switches were as slow.
- **Fix:** With `-idle-host`, the schedules run one after another. No limit, seed or workload changed.
