# The demo upgraded before its deltas were built

- **Found by:** a failure of the demo's test on a loaded host, whose output was not kept. The cause is from reading the code.
- **Symptom:** On a busy machine, the demo can report "deltas saved 0 B".
- **Cause:** Deltas are built after the publish, at the lowest priority, and a client never waits for one. The demo started its upgrades at once.
- **Fix:** It waits for the builds, and then synchronizes its mirror.
- **Cost:** Each generation of the demo takes as much longer as its builds do.
- **Test:** `TestDemoUpgradesEveryMachineAndCleansUp`, which fails without the fix only if the builds are slow.
