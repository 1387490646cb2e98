# Tests that changed with the released binary

`PKGSWARM_RELEASED_BINARY` is 30708f76 (0.3.0), and f16bded is `PKGSWARM_0_2_1_BINARY`. Every test of the previous release now runs 0.3.0, except these.
They need a program that lacks a feature of 0.3.0, so they keep f16bded, with unchanged checks.

| Test | What 0.2.1 lacks |
|---|---|
| `previous-tracker-does-not-delay-download.py` | Late deltas |
| `previous-release-works-beside-replicas.py` | Replicas |
| `package-counts-holders.py` | The survey of holders |
| `upgraded-voters-countersign-withdrawal.py` | Countersignatures |
| `TestEachReleaseUsesTheDeltaFormatsThatItReads` | Delta format 2 |

`state-of-every-release-is-continued.py` and `TestStateOfEveryReleaseOpensWhole` gained a case for f16bded.

The model tester `break-store` found these as strict as before. It also found that some tests check less with 0.3.0, which has the features whose absence they covered:
`replicas-serve-like-the-origin.py --released-peers`, `TestPeersOfThePreviousReleaseIgnorePendingDeltas`, and probably `site-cache-is-preferred.py --released`,
`lost-delta-does-not-block-old-export.py`, `rotation-by-old-release-keeps-roster.py` and `rotation-distrusts-one-old-tracker.py`. Programs of 0.2.1 are no longer supported.
Its stored hold is, so `upgrade-keeps-hold-and-withdrawals.py` has the variant `--0.2.1`.
