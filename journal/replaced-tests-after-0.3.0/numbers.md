# Tests of reservations, rosters and numbers

| Test | Change | Reason |
|---|---|---|
| `theft-recovery-survives-reservation.py` | Added `--epoch-end` and `--released`. | They cover a permitted reservation, and one that 0.3.0 has stored. |
| `roster-does-not-publish-credentials.py` | Added `--rotate-key`. | That command had the same mistake. |
| `second-voter-can-be-replaced.py` | It accepted either `replace-tracker` or `remove-tracker`. The first is now required, and the second with `--remove`. | Both work. |
| `TestCheckVoterChange` | Added cases with even numbers of voters. | One of them may be removed. |
| `theft-recovery-survives-unusable-head.py` | The first recovery must succeed; the script allowed a second with both `--discard` flags. Its TLS client moved to `lib/quorum.py`. | The guide names one recovery. |
| `reverted-clocks-never-corrupt-files.py`, `second-theft-recovery-outranks-thief.py` | Added `--unique-numbers` and `--lost-record-order`, with failure markers. That of `--unique-numbers` is `expected-failure`. The other cases assert what they did. | Each shows an open bug. |
