# Tests of trust and withdrawals

| Test | Change |
|---|---|
| `apt/deleted-lists-keep-signer-restriction.py`, `delta/rebuilt-origin-withdraws-late-delta.py`, `replica/replica-cannot-replace-report.py`, `withdrawal/chroot-installation-obeys-overrides.py`, `withdrawal/restore-does-not-serve-expired-withdrawal.py` | Each lost its marker. The first has a new variant. |
| `TestOnlyListsThatAreStillAheadAreRemoved` | It also requires the empty `Release.gpg` of the two suites whose mirror has given a signed file. It still compares the whole directory. |
| `TestMergeKeepsAMissedWithdrawalAfterManyProcessesOfTheOrigin` | It enforces the former expected failure, also for 256 removals, and that an undo stays. `TestMergeKeepsAMissedWithdrawalAfterManyRemovals` has the marker. |
| `packaging/test/guest/upstream` | It requires the named archive's own user, and that neither user can hold the other's peer. |
| `packaging/state-of-every-release-is-continued.py` | Its set-up waits 120 s instead of 15 s for the peers of the earlier release, because that of 0.1 once needed longer on a loaded host. The checks of this release are unchanged. |
