# Tests changed with the side effects of the withdrawal pins

| Test | Change |
|---|---|
| `TestOnlyCandidatesThatNeedAWithdrawnFileAreBlocked` | `Depends: kept (>= 2) \| substitute` now expects a blocked upgrade. The earlier expectation contradicted the manual's "even beside a later alternative", and let apt install `substitute` because of the pins. `withdrawal/pins-remove-no-kept-package.py --alternative` shows that with apt. |
| The tester's `withdrawal/pins-remove-no-kept-package.py` and `pins-keep-target-release.py` | They also require the exit code and the reason, and have five further variants. |
