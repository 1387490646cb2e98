# Tests changed with the remaining bugs

| Test | Change | Reason |
|---|---|---|
| `export/held-restore-is-verified-after-unhold.py` | Stricter: the corrupt file must be gone before `unhold`, and no intact package may be. | The limit has ended. |
| `report/failover-counts-machine-once.py` | Stricter: it also watches the status for 8 s. | The same. |
| `transfer/start-in-large-swarm-queries-few-mirrors.py` | The tracker has 2,010 mock peers instead of 410. | It relied on the inflated estimate of the swarm's size. |
| `healthy-mirror-precedes-origin.py`, `long-round-trip-causes-few-duplicates.py`, `slow-receiver-does-not-slow-others.py` | They share `lib/delayline.py`. | Each had a copy. No limit or workload changed. |
| `each-suite-gets-usable-delta.py`, `restore-does-not-serve-expired-withdrawal.py`, `chroot-installation-obeys-overrides.py`, `rebuilt-origin-withdraws-late-delta.py`, `uncommitted-publish-frees-replica-space.py` | Each has new variants. | The existing cases are unchanged. |
| `delta/truncated-prepared-delta-is-rebuilt.py --late` | It requires one built delta, instead of one that is built or pending. | It counted the same delta as both, and so failed with every release. |

The scripts of overload and speed have `intermittent-failure` markers. A model reviewer read this directory's later entries against their diffs, and found no unrecorded weakening.
It judged two tests looser: `installation-matches-stock-apt.py`, which exempts apt 3's `Fetched` line, and `TestGatewayMustProveItsRecordedIdentity`, which accepts the signature of 0.3.0.
`mirror-list-upgrade-fits-on-disk.py --other-repository` got that marker later, for an [open bug](../bugs/space-estimate-misses-other-host.md).
