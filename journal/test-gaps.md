# What CI only samples

A model's review of the tests of 0.2.0 listed these gaps. The outcomes are model-labelled.

| Gap | Outcome |
|---|---|
| Disk faults hit 3 steps of each scenario. | `-every-write-step` at 3ecb5ce passed all injections of the origin (1,022), the tracker (228) and a peer's switch (768). Its 68 minutes ended after 2,197 injections into the export and 193 into a first start, without a failure. That is too long for CI. |
| The large models are omitted. | They passed at 3ecb5ce. |
| Fuzz tests run only their seeds. | Each of the 34 ran for 20 s. One found [a bug](bugs/gateway-empty-lines-become-requests.md). |
| Property tests have one seed. | Intended. Seeds 7001 to 7003 passed at 3ecb5ce. |
| Tests skip without root, FUSE, tools or a released binary. | `.ci/run` installs the tools and builds the releases. The scenarios fail without any of them. |
| Fault schedules lack real apt and withdrawals. | The recorder in `e2e/scenarios/history/` has both. Its link delay on a server also cuts off the peers behind a NAT. |
| Fault schedules lack lying trackers and P7, and liveness probes with deltas. | Not addressed |
| The model check omits roster changes, key rotation and index transfer. | Scenarios cover them on real processes. The model is unchanged. |
| arm64 is only cross-compiled, and delta chains never ran on real packages. | Not addressed |
| No test has 1,000 real peers. | At 021fdbb, `pkgswarm-bench faulty-generations --seed 701 --round-trip 0s --apt-count 5 --timeout 10m` completed all 4,500 upgrades of the 900 surviving peers, in 11 minutes on 32 saturated cores. Three unreachable peers waited about 65 s for a 64 MB file while the servers were idle, [because of their uplinks](bugs/stall-slow-uplinks-beside-idle-origin.md). Of two earlier runs, one with link delay beside other load timed out in its set-up, and one was stopped after 520 s. |
