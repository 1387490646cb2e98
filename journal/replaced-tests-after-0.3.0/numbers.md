# Tests of reservations, rosters and numbers

| Test | Change | Reason |
|---|---|---|
| `theft-recovery-survives-reservation.py` | Added `--epoch-end` and `--released`. | They cover a permitted reservation, and one that 0.3.0 has stored. |
| `roster-does-not-publish-credentials.py` | Added `--rotate-key`. | That command had the same mistake. |
| `second-voter-can-be-replaced.py` | It accepted either `replace-tracker` or `remove-tracker`. The first is now required, and the second with `--remove`. | Both work. |
| `TestCheckVoterChange` | Added cases with even numbers of voters. | One of them may be removed. |
