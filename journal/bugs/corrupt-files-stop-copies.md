# Many corrupt files at the origin stopped every publish

| | |
|---|---|
| Finder | `pkgswarm-bench faults --seed 7211 --peers 12 --roster-replicas 2`: bit rot at the origin, and truncated stores at both replicas |
| Symptom | No publish was acknowledged for 2 minutes after the faults had ended: "no majority of the origin and its replicas has the files". |
| Cause | The first corrupt file of a batch ended the request and the whole pass, and counted as a failure of the replica. Each pass thus found about one such file, up to 4 s after the previous one. |
| Fix | After a corrupt or missing file, the origin verifies the rest of that batch and sends what is intact. A pass that meets no damage reads nothing more. |
| Test | `TestCorruptFilesAtTheOriginDoNotFailAPublishOfOtherFiles`, which fails after 20 s without the fix |
