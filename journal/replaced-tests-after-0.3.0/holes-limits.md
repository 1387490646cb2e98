# Tests of trust and withdrawals

| Test | Change |
|---|---|
| `apt/deleted-lists-keep-signer-restriction.py`, `delta/rebuilt-origin-withdraws-late-delta.py`, `replica/replica-cannot-replace-report.py`, `withdrawal/chroot-installation-obeys-overrides.py`, `withdrawal/restore-does-not-serve-expired-withdrawal.py` | Each lost its marker. The first has a new variant. |
| `TestOnlyListsThatAreStillAheadAreRemoved` | It also requires the empty `Release.gpg` of the two suites whose mirror has given a signed file. It still compares the whole directory. |
