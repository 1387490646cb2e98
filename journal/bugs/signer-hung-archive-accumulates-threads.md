# A hung archive accumulates threads at the origin

- **Found by:** an earlier lead, which the model fixer `signer` measured.
- **Symptom:** With every open of the archive's state blocked, 8 withdrawals left 23 threads in that call, and 200 idle seconds left 8. All calls returned when the archive answered.
- **Cause:** Each abandoned access keeps its thread: two for a roster change, and one for each retry of the restore loop, whose delay grows to an hour.
- **Not changed:** It breaks no promise. At about 24 threads a day, a limit of some thousand tasks is months or thousands of commands away, and no publish of that archive succeeds meanwhile. A limit on abandoned accesses would be worse: calls on a detached mount may never return, and would then keep withdrawals from the archive that replaced it.
- **Test:** None.
