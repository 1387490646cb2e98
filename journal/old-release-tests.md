# Tests of old releases

Programs of 0.1 (b9e6a2a) and 0.2.0 (4d16dda) no longer run beside new ones, because the exceptions for them let a generation be signed twice.
Their stored state must still open whole. 49 scenario scripts used these programs, and each was read and put in one of three classes (model-labelled):

- The old program must keep working. The case is deleted if it was a known issue of that program, and otherwise runs f16bded.
- The old program only writes state. The case stays.
- The old program writes state, but some of its nodes kept running by accident. All nodes are now upgraded.

Deleting all 49 would have saved more time, but would have left the migrations of exports, rosters and packaging without tests.
In the export scripts, a peer of 0.2.0 still follows current servers while it writes the tree under test.

| Script in `e2e/scenarios/` | Change | Reason |
|---|---|---|
| export/export-continues-after-downgrade | Deleted | Known issue: a downgrade to 0.2.0 |
| publish/origin-rollback-accepts-archive | Deleted | Known issue: a downgrade to 0.1; origin-rollback-continues checks the same for f16bded |
| recovery/chown-after-upgrade-keeps-retired-files | Deleted | Known issue: a running peer of 0.2.0 |
| recovery/restoring-origin-does-not-delay-old-peer | Deleted | Known issue: a running peer of 0.2.0 |
| recovery/rotation-keeps-files-of-old-export | Deleted | Known issue: a running peer of 0.2.0 |
| recovery/restore-never-repeats-generation | The case without a flag has no peer of 0.2.0 | Known issue: a running peer of 0.2.0 |
| delta/lost-delta-does-not-block-old-export, packaging/new-method-uses-previous-peer, recovery/chown-before-upgrade-keeps-retired-files, recovery/jump-keeps-files-of-old-peer, recovery/repeated-epoch-reaches-old-peer, recovery/upgrade-keeps-retired-files, recovery/rotation-distrusts-one-old-tracker | Retargeted to f16bded | A mixed swarm |
| recovery/rotation-by-old-release-keeps-roster | Retargeted to f16bded; a refusal that names 0.2 no longer passes | A mixed swarm |
| packaging/package-rollback-keeps-hold, packaging/unpacked-upgrade-rolls-back, recovery/origin-rollback-continues, recovery/restore-is-detected-after-downgrade, store/second-upgrade-keeps-live-files | The downgrade goes to f16bded | Downgrades to older programs end |
| publish/keyring-accepts-suite-that-apt-accepts, publish/package-listed-in-release-is-accepted | The reference that must accept the suite is f16bded | It is the previous release |
| publish/upgrade-accepts-changed-installer-image, store/architecture-dropped-before-upgrade-is-served, recovery/fork-remedy-ends-reused-numbers, recovery/precautionary-rotation-keeps-retired-files, recovery/record-includes-packages-of-old-release | 0.2.0 still writes the state, and all nodes are then upgraded together | Older programs no longer run beside new ones |
| store/stored-retired-package-is-served | The flag `--previous-release`, which no run passed, is deleted | It ran only 0.2.0 |
