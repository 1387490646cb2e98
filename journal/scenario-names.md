# Scenario names

At f16bded, 530 scripts lay in one directory under 83 prefixes, most of which named the test campaign that found the bug.
A reader could not list the tests of one subject, and every fix edited the one file of expected failures.
Now each script lies in the directory of its subject, is named after the guarantee that it checks, and carries its own marker.
The subjects and names are model-labelled. Older journal entries use the old names.

| Old name | New name in `e2e/scenarios/` |
|---|---|
| admin-reconfigure-corrupts-drop-in | packaging/reconfigure-keeps-drop-in-valid.py |
| admin-reinstallation-leaves-apt-disabled | packaging/reinstallation-enables-apt.py |
| admin-rotation-reverts-undo | recovery/rotation-keeps-undo.py |
| aging-by-hash-of-other-architecture | store/by-hash-of-other-architecture-is-served.py |
| aging-dropped-architecture-not-served | store/dropped-architecture-is-served.py |
| aging-export-exceeds-hard-link-limit | export/export-survives-hard-link-limit.py |
| aging-headless-state-confirms-old-generation | recovery/headless-state-confirms-no-old-generation.py |
| aging-held-peer-cannot-load-architecture | withdrawal/held-peer-loads-architecture.py |
| aging-hold-lost-after-retention | withdrawal/hold-outlasts-retention.py |
| aging-lost-files-lists-readable-file | recovery/lost-files-omit-readable-file.py |
| aging-moved-file-served-with-older-bytes | store/moved-file-has-current-bytes.py |
| aging-packages-under-dists-expire-early | store/packages-under-dists-are-retained.py |
| aging-partial-file-never-expires | store/partial-file-expires.py |
| aging-renumbered-content-not-offered | store/renumbered-content-is-offered.py |
| aging-repeated-undo-does-not-restore | withdrawal/repeated-undo-restores-file.py |
| aging-retired-list-not-regenerated | store/retired-list-is-regenerated.py |
| aging-served-generation-pins-later-paths | store/served-generation-pins-no-later-paths.py |
| aging-transient-read-error-deletes-retired-file | store/transient-read-error-keeps-retired-file.py |
| aging-two-generations-behind-without-servers | store/lagging-peer-catches-up-without-servers.py |
| aging-unknown-path-without-index | store/unknown-path-is-answered-without-index.py |
| aptclient-download-limit-breaks-retry | apt/retry-works-under-download-limit.py |
| aptclient-file-mirror-bypasses-overrides | withdrawal/file-mirror-obeys-overrides.py |
| aptclient-hold-freezes-other-repository | withdrawal/hold-leaves-other-repository-current.py |
| aptclient-low-space-update-uses-held-index | withdrawal/low-space-update-uses-held-index.py |
| aptclient-private-source-prefetches-in-clear-text | apt/private-source-is-not-prefetched-in-clear-text.py |
| aptclient-update-fills-disk | apt/update-fits-on-disk.py |
| aptuser-compressible-packages-fill-disk | apt/compressible-packages-fit-on-disk.py |
| aptuser-container-installs-withdrawn-package | withdrawal/container-refuses-withdrawn-package.py |
| aptuser-detached-release-waits-for-replica | apt/detached-release-does-not-wait-for-export.py |
| aptuser-hold-lost-by-new-mirror | withdrawal/hold-survives-new-mirror.py |
| aptuser-https-redirect-hides-update | apt/https-redirect-shows-update.py |
| aptuser-index-mismatch-from-lagging-mirror | apt/index-matches-release-behind-lagging-mirror.py |
| aptuser-lagging-mirror-fails-upgrade | apt/upgrade-survives-lagging-mirror.py |
| aptuser-method-dies-under-data-limit | apt/method-runs-under-data-limit.py |
| aptuser-signature-of-next-generation | apt/signature-matches-release-generation.py |
| archive-architecture-dropped-before-upgrade | store/architecture-dropped-before-upgrade-is-served.py |
| archive-keyring-agrees-with-both-apts | publish/keyring-agrees-with-both-apts.py |
| archive-keyring-refuses-suite-that-apt-accepts | publish/keyring-accepts-suite-that-apt-accepts.py |
| archive-lost-retired-list-fills-disk | recovery/lost-retired-list-does-not-fill-disk.py |
| archive-new-symlink-to-corrupt-copy-acknowledged | publish/new-symlink-to-corrupt-copy-is-detected.py |
| archive-precautionary-rotation-accepts-changed-package | recovery/precautionary-rotation-refuses-changed-package.py |
| archive-publish-without-dists-replaces-package | publish/publish-without-dists-keeps-package-immutable.py |
| archive-rebuilt-origin-catalog-deletes-replaced-file | recovery/rebuilt-origin-catalog-keeps-replaced-file.py |
| archive-release-lists-package-under-dists | publish/package-listed-in-release-is-accepted.py |
| archive-rename-on-tmpfs-skips-verification | publish/rename-on-tmpfs-is-verified.py |
| archive-restore-client-counted-as-peer | recovery/restore-client-is-not-counted-as-peer.py |
| archive-restored-origin-denies-later-file | recovery/restored-origin-does-not-deny-later-file.py |
| archive-upgrade-refuses-changed-installer-image | publish/upgrade-accepts-changed-installer-image.py |
| backup-hung-archive-blocks-stop | publish/origin-stops-despite-hung-archive.py |
| backup-refresh-advances-restored-archive | recovery/refresh-does-not-advance-restored-archive.py |
| backup-restore-in-place-loses-acknowledged-head | recovery/restore-in-place-keeps-acknowledged-head.py |
| blobs-missing-catalog-is-reported-damaged | store/missing-catalog-is-not-reported-damaged.py |
| blobs-verify-error-delays-export-repair | export/verify-error-does-not-delay-repair.py |
| calendar-clock-correction-is-refused | publish/clock-correction-is-accepted.py |
| calendar-truncated-prepared-delta-is-omitted | delta/truncated-prepared-delta-is-rebuilt.py |
| calendar-undated-suite-is-ignored-silently | publish/undated-suite-is-reported.py |
| catchup-damaged-released-export-goes-back | export/damaged-old-export-does-not-regress.py |
| catchup-foreign-released-export-is-replaced | export/old-export-of-other-swarm-is-replaced.py |
| catchup-restore-shortens-retention | export/restore-keeps-retention.py |
| chain-clean-deletes-listed-package | store/clean-keeps-listed-package.py |
| client-canceled-request-refuses-suite | apt/canceled-request-keeps-suite-available.py |
| client-download-limit-suffix | apt/download-limit-accepts-suffix.py |
| client-first-mirror-delays-update | apt/first-mirror-does-not-delay-update.py |
| client-hold-lost-by-added-suite | withdrawal/hold-survives-added-suite.py |
| client-hold-lost-by-crash | withdrawal/hold-survives-crash.py |
| client-hold-lost-by-rollout | withdrawal/hold-survives-rollout.py |
| client-hold-lost-without-lists | withdrawal/hold-applies-without-lists.py |
| client-ja17-stale-mirror-confirms | apt/stale-mirror-does-not-confirm-generation.py |
| client-ja18-frozen-swarm-hides-update | apt/frozen-swarm-shows-mirror-update.py |
| client-ja20-retired-installer-404 | store/retired-installer-is-served.py |
| client-jb14-replica-blocks-apt | apt/incomplete-export-does-not-block-apt.py |
| client-jb5-lost-generation-delays-update | apt/lost-generation-does-not-delay-update.py |
| client-jc1-withdrawal-while-stopped | withdrawal/withdrawal-reaches-stopped-peer.py |
| client-jc2-other-process-on-gateway-port | apt/other-process-on-gateway-port-is-ignored.py |
| client-jg2-marker-socket | apt/foreign-abstract-socket-is-ignored.py |
| client-lists-owned-by-sandbox-user | apt/lists-are-owned-by-root.py |
| client-lists-unreadable-with-umask | apt/lists-are-readable-with-any-umask.py |
| client-method-dies-under-fakeroot | apt/method-runs-under-fakeroot.py |
| client-peer-fills-disk-during-install | apt/peer-leaves-space-for-install.py |
| client-prefetch-clear-text | apt/prefetch-avoids-clear-text.py |
| client-swarm-ahead-of-mirror | apt/install-works-ahead-of-mirror.py |
| client-unknown-package-delay | apt/unknown-package-is-not-delayed.py |
| client-unloaded-section-404 | store/unloaded-section-is-served.py |
| client-update-fails-with-two-sources | apt/update-works-with-two-sources.py |
| client-withdrawal-during-upgrade | withdrawal/withdrawal-applies-during-upgrade.py |
| client-withdrawal-from-file-repository | withdrawal/withdrawal-applies-to-file-repository.py |
| client-withdrawal-sha512-only | withdrawal/withdrawal-applies-to-sha512-only-lists.py |
| client-withdrawn-file-served-after-start | withdrawal/withdrawn-file-is-refused-after-start.py |
| cluster-origin-restart-fails-https-client | transfer/https-client-survives-origin-restart.py |
| cluster-slow-holder-delays-retired-package | transfer/slow-holder-does-not-delay-retired-package.py |
| cluster-unusable-origin-replaces-https-mirror | transfer/unusable-origin-keeps-https-mirror.py |
| combined-dead-alternative-restarts-hedge | transfer/dead-alternative-does-not-restart-hedge.py |
| combined-redirect-skips-restarted-origin | apt/redirect-reaches-restarted-origin.py |
| combined-withdrawal-advances-restored-archive | recovery/withdrawal-does-not-advance-restored-archive.py |
| consensus-forgotten-voter-keeps-old-head | recovery/forgotten-voter-confirms-no-old-head.py |
| consensus-known-restore-repeats-generation | recovery/restore-never-repeats-generation.py |
| consensus-wrong-clock-blocks-publish | recovery/publish-survives-wrong-clock.py |
| container-hung-list-entry-hides-update | apt/hung-list-entry-shows-update.py |
| container-isolated-peer-delays-download | withdrawal/isolated-peer-does-not-delay-download.py |
| container-isolated-peer-downloads-withdrawn-file | withdrawal/isolated-peer-refuses-withdrawn-file.py |
| container-lagging-mirror-reverts-undo | withdrawal/lagging-mirror-keeps-undo.py |
| container-limit-serializes-http-targets | apt/http-targets-stay-parallel-under-limit.py |
| container-query-keeps-mirror-connection | withdrawal/query-closes-mirror-connection.py |
| core-clock-step-resets-upload-limit | network/upload-limit-survives-clock-step.py |
| core-corrupt-voter-index-blocks-restore | recovery/restore-survives-corrupt-voter-index.py |
| core-failed-deletion-keeps-withdrawn-file | withdrawal/failed-deletion-of-withdrawn-file-is-retried.py |
| core-large-roster-stops-slow-peer | network/slow-peer-receives-large-roster.py |
| core-origin-404-during-store-rebuild | recovery/origin-sends-no-404-during-store-rebuild.py |
| core-repeated-withdrawal-lost-in-merge | recovery/merge-keeps-repeated-withdrawal.py |
| core-restored-origin-withdrawal-omits-deltas | recovery/restored-origin-withdraws-deltas.py |
| core-unsaved-state-forgets-withdrawal | withdrawal/withdrawal-survives-unsaved-state.py |
| dates-verify-hides-deleted-export-file | export/verify-reports-deleted-file.py |
| dates-voter-clocks-refuse-current-date | publish/current-date-is-accepted-despite-voter-clocks.py |
| delta-always-replica-rebuilds-nothing | delta/exporting-peer-rebuilds-with-always.py |
| delta-built-from-corrupt-base | delta/corrupt-base-is-not-used.py |
| delta-dry-run-signs-generation | delta/dry-run-signs-no-generation.py |
| delta-epoch-ignored | delta/version-with-epoch-gets-delta.py |
| delta-hung-worker-not-superseded | delta/hung-worker-is-superseded.py |
| delta-idle-workers-unbounded | delta/idle-workers-are-bounded.py |
| delta-killed-build-not-repeated | delta/killed-build-is-repeated.py |
| delta-late-generation-reuses-numbers | delta/late-generation-uses-new-numbers.py |
| delta-late-retries-consume-retention | delta/late-retries-keep-retention.py |
| delta-lost-delta-blocks-old-replica | delta/lost-delta-does-not-block-old-export.py |
| delta-missing-delta-blocks-download | delta/missing-delta-does-not-block-download.py |
| delta-missing-deltas-delay-replica | delta/missing-deltas-do-not-delay-export.py |
| delta-one-slow-response-selects-rebuild | delta/one-slow-response-does-not-select-rebuild.py |
| delta-rebuild-counts-as-cut-off | delta/rebuild-does-not-count-as-cut-off.py |
| delta-scratch-files-fail-upgrade | delta/scratch-files-leave-space-for-upgrade.py |
| delta-second-client-starves | delta/second-client-makes-progress.py |
| delta-undo-during-publish | delta/undo-during-publish-is-applied.py |
| delta-used-deltas-fill-store | delta/used-deltas-are-deleted.py |
| delta-window-starves-first-request | delta/window-serves-first-request.py |
| desktop-brief-https-outage-fails-upgrade | apt/upgrade-survives-brief-https-outage.py |
| desktop-container-ahead-of-mirror | apt/container-installs-ahead-of-mirror.py |
| desktop-disable-leaves-lists-ahead | apt/disable-leaves-usable-lists.py |
| desktop-held-https-source-fails-install | apt/held-https-source-installs.py |
| desktop-mirror-error-hides-update | apt/mirror-error-shows-update.py |
| desktop-mirror-pause-serializes-upgrade | transfer/upgrade-stays-parallel-after-mirror-pause.py |
| desktop-origin-outage-fails-upgrade | apt/upgrade-survives-origin-outage.py |
| desktop-per-host-proxy-fails-upgrade | apt/upgrade-works-with-per-host-proxy.py |
| dpkghook-list-entry-with-password-hides-update | apt/list-entry-with-password-shows-update.py |
| dpkghook-query-misses-reachable-withdrawal | withdrawal/query-finds-reachable-withdrawal.py |
| dpkghook-redirect-targets-are-serialized | apt/redirect-targets-stay-parallel.py |
| enduser-caching-proxy-stops-switch | transfer/switch-works-behind-caching-proxy.py |
| enduser-link-outage-fails-upgrade | apt/upgrade-survives-link-outage.py |
| enduser-package-proxy-refuses-origin | apt/upgrade-works-with-package-only-proxy.py |
| enduser-peer-exhausts-mirror-connections | transfer/peer-leaves-mirror-connections-to-apt.py |
| enduser-peer-failure-discards-download | apt/peer-failure-keeps-partial-download.py |
| enduser-unused-contents-delays-update | apt/unused-contents-do-not-delay-update.py |
| exchange-past-neighbor-missed-withdrawal | withdrawal/neighbor-with-missed-withdrawal-gets-no-file.py |
| failover-alternate-mirror-ignores-priority | apt/alternate-mirror-follows-priority.py |
| failover-hung-origin-blocks-remote-list | apt/hung-origin-does-not-block-remote-list.py |
| failover-origin-pause-doubles-download | apt/origin-pause-does-not-double-download.py |
| failover-second-repository-stalls-apt | apt/second-repository-does-not-stall-apt.py |
| fallback-busy-origin-fails-upgrade | apt/upgrade-survives-busy-origin.py |
| fallback-https-update-ignores-peer | apt/https-update-uses-peer.py |
| fallback-mirror-list-fills-disk | apt/mirror-list-upgrade-fits-on-disk.py |
| fallback-mirror-outage-fails-detached-suite | apt/detached-suite-survives-mirror-outage.py |
| fallback-reconfigure-ignores-default-answer | packaging/reconfigure-applies-default-answer.py |
| fallback-redirect-to-https-fails-upgrade | apt/upgrade-follows-redirect-to-https.py |
| fallback-update-fails-under-process-limit | apt/update-works-under-process-limit.py |
| followup-restoring-origin-delays-stored-files | transfer/restoring-origin-does-not-delay-stored-files.py |
| followup-slow-probe-keeps-slow-mirror | transfer/slow-probe-does-not-keep-slow-mirror.py |
| fsync-retry-keeps-unwritten-object | store/failed-fsync-discards-unwritten-object.py |
| fsync-rollback-of-unpacked-upgrade | packaging/unpacked-upgrade-rolls-back.py |
| fsync-undo-is-not-prefetched | withdrawal/undo-is-prefetched.py |
| headless-downgraded-replica-stops-export | export/export-continues-after-downgrade.py |
| headless-lost-catalog-discards-served-generation | store/lost-local-state-protects-served-file.py --lose-catalog |
| headless-relinked-export-hides-undo | export/relinked-export-shows-undo.py |
| headless-restored-replica-stays-behind-export | export/restored-peer-catches-up-with-export.py |
| headless-stale-mirror-reverts-released-export | export/stale-mirror-does-not-revert-old-export.py |
| headless-undo-fails-verify | store/verify-passes-after-undo.py |
| hedging-losing-transfer-halves-slow-downlink | transfer/losing-transfer-leaves-slow-downlink.py |
| hedging-second-copy-exceeds-space-limit | transfer/second-copy-respects-space-limit.py |
| hedging-slow-answer-installs-withdrawn-package | withdrawal/slow-answer-refuses-withdrawn-package.py |
| hedging-slow-mirror-failure-cancels-fast-transfer | transfer/slow-mirror-failure-keeps-fast-transfer.py |
| history-full-disk-loses-apt-overrides | withdrawal/apt-overrides-survive-full-disk.py |
| history-hung-mirror-delays-every-file | transfer/hung-mirror-does-not-delay-every-file.py |
| history-hung-origin-fails-files-in-series | transfer/hung-origin-fails-files-together.py |
| history-interrupted-download-never-completes | delta/interrupted-download-completes.py |
| history-new-month-defeats-upload-limit | network/upload-limit-survives-new-month.py |
| history-rollout-ends-hold | withdrawal/hold-survives-rollout-change.py |
| history-slow-plain-mirror-blocks-fast-one | transfer/slow-plain-mirror-yields-to-fast-one.py |
| history-stale-release-after-rollout-change | apt/release-is-current-after-rollout-change.py |
| history-unavailable-file-fails-slowly | transfer/unavailable-file-fails-promptly.py |
| holdback-resume-refuses-stored-mutable-file | withdrawal/resume-serves-stored-mutable-file.py |
| holdback-resumed-peer-answers-queued-request | withdrawal/resumed-peer-checks-queued-request.py |
| hook-disabled-scheme-is-requested | apt/disabled-scheme-is-not-requested.py |
| hook-doctor-passes-private-overrides | cli/doctor-detects-private-overrides.py |
| hook-query-misses-withdrawal | withdrawal/query-finds-withdrawal.py |
| hook-query-uses-apt-settings | withdrawal/query-uses-apt-settings.py |
| hook-redirect-target-needs-credentials | apt/redirect-target-gets-its-credentials.py |
| hook-stopped-origin-delays-http-mirror | transfer/stopped-origin-does-not-delay-http-mirror.py |
| hook-unconfirmed-404-skips-origin | apt/unconfirmed-404-tries-origin.py |
| hosts-login-redirect-skips-credentials | apt/login-redirect-uses-credentials.py |
| hosts-password-serializes-redirect-targets | apt/redirect-targets-with-password-stay-parallel.py |
| laptop-other-list-entry-hides-update | apt/other-list-entry-shows-update.py |
| laptop-outage-query-misses-other-sources | withdrawal/outage-query-asks-other-sources.py |
| laptop-redirect-uses-disabled-scheme | apt/redirect-avoids-disabled-scheme.py |
| laptop-redirecting-mirror-uses-origin | apt/redirecting-mirror-spares-origin.py |
| laptop-resumed-peer-uploads-withdrawn-file | withdrawal/resumed-peer-uploads-no-withdrawn-file.py |
| laptop-route-change-delays-stored-package | withdrawal/route-change-does-not-delay-stored-package.py |
| laptop-slow-hedge-excludes-fast-mirror | transfer/slow-hedge-keeps-fast-mirror.py |
| laptop-stale-peer-serves-withdrawn-file | withdrawal/stale-peer-refuses-withdrawn-file.py |
| lastcheck-chown-after-upgrade-expires-retired-files | recovery/chown-after-upgrade-keeps-retired-files.py |
| lastcheck-https-mirror-outage-fails-update | apt/update-survives-https-mirror-outage.py |
| lastcheck-proxy-credentials-fail-upgrade | apt/upgrade-uses-proxy-credentials.py |
| lastwave-failover-index-leaks-retry-timer | apt/retry-timer-reaches-no-server.py |
| ledger-disk-fault-defeats-upload-limit | network/upload-limit-survives-disk-fault.py |
| ledger-failed-disk-hangs-request | store/failed-disk-ends-request.py |
| ledger-get-reports-withdrawn-file | withdrawal/get-refuses-withdrawn-file.py |
| ledger-origin-reuses-own-generation | recovery/origin-never-reuses-own-generation.py |
| ledger-other-download-delays-404 | transfer/other-download-does-not-delay-404.py |
| ledger-surviving-origin-reuses-generation | recovery/surviving-origin-never-reuses-generation.py |
| ledger-update-fails-behind-lagging-mirror | apt/update-works-behind-lagging-mirror.py |
| lookups-silent-origin-delays-mirrored-index | transfer/silent-origin-does-not-delay-mirrored-index.py |
| lookups-stopped-origin-delays-https-mirror | transfer/stopped-origin-does-not-delay-https-mirror.py |
| lookups-unknown-path-waits-for-blocked-origin | transfer/unknown-path-does-not-wait-for-blocked-origin.py |
| lowspace-download-limit-stalls-apt | apt/download-limit-does-not-stall-apt.py |
| lowspace-nested-repository-bypasses-hold | withdrawal/nested-repository-obeys-hold.py |
| lowspace-peer-index-fills-disk | apt/peer-index-fits-on-disk.py |
| lowspace-several-indexes-fill-disk | apt/several-indexes-fit-on-disk.py |
| maintainer-doctor-passes-private-state-directory | cli/doctor-detects-private-state-directory.py |
| maintainer-installed-key-stays-unreadable | packaging/installed-key-is-readable.py |
| maintainer-removal-leaves-server-socket | packaging/removal-deletes-server-socket.py |
| maintainer-umask-ends-hold | withdrawal/hold-survives-umask.py |
| maintainer-withdrawal-in-unmounted-archive | publish/withdrawal-reaches-remounted-archive.py |
| method-deferred-origin-delivers | apt/deferred-origin-delivers.py |
| method-limit-serializes-https-targets | apt/https-targets-stay-parallel-under-limit.py |
| method-mirror-list-failover | apt/mirror-list-fails-over.py |
| method-mirror-list-outage | apt/mirror-list-survives-outage.py |
| method-query-needs-proxy-password | withdrawal/query-uses-proxy-password.py |
| method-upgrade-extends-archive-urls | packaging/upgrade-keeps-archive-urls.py |
| mirrorlist-comparison-ignores-retry-delay | apt/comparison-respects-retry-delay.py |
| mirrorlist-failed-first-mirror-hides-update | apt/failed-first-mirror-shows-update.py |
| mirrorlist-failed-https-mirror-fails-upgrade | apt/upgrade-survives-failed-https-list-entry.py |
| mirrorlist-https-retries-stall-apt | apt/https-retries-do-not-stall-apt.py |
| mount-hung-archive-blocks-rotated-origin | publish/rotated-origin-serves-despite-hung-archive.py |
| mount-slow-archive-restore-answers-404 | recovery/slow-archive-restore-sends-no-404.py |
| mount-undeletable-corrupt-copy-acknowledged | publish/undeletable-corrupt-copy-is-detected.py |
| network-404-during-tracker-outage | transfer/tracker-outage-causes-no-404.py |
| network-passive-peer-delays-404 | transfer/passive-peer-does-not-delay-404.py |
| network-queued-delta-becomes-download | delta/queued-delta-stays-delta.py |
| network-restarted-lan-peer-uploads-nothing | network/restarted-lan-peer-uploads.py |
| network-slow-mirrors-hold-small-packages | transfer/slow-mirrors-do-not-hold-small-packages.py |
| network-slow-plain-mirror-blocks-origin | transfer/slow-plain-mirror-yields-to-origin.py |
| oncall-failed-publish-is-not-counted | cli/failed-publish-is-counted.py |
| oncall-held-replica-follows-rotated-roster | withdrawal/held-export-follows-rotated-roster.py |
| oncall-held-replica-hides-withdrawal | export/held-export-shows-withdrawal.py |
| oncall-invalid-setting-is-not-refused | cli/invalid-setting-is-refused.py |
| oncall-packaged-readme-has-dead-links | packaging/packaged-readme-links-resolve.py |
| oncall-verify-reports-intact-file | export/verify-passes-intact-file.py |
| operator-backup-after-init-skips-peers | recovery/backup-after-init-reaches-peers.py |
| operator-clean-deletes-live-files | store/clean-keeps-live-files.py |
| operator-doctor-passes-stale-peer | cli/doctor-detects-stale-peer.py |
| operator-doctor-passes-unusable-peer | cli/doctor-detects-unusable-peer.py |
| operator-early-import-skips-other-architectures | cli/early-import-includes-other-architectures.py |
| operator-fork-remedy-keeps-reused-numbers | recovery/fork-remedy-ends-reused-numbers.py |
| operator-fork-without-alert | recovery/fork-raises-alert.py |
| operator-former-replica-keeps-archive | export/ended-export-releases-archive.py |
| operator-import-skips-symlinks | cli/import-follows-symlinks.py |
| operator-interrupted-rebuild-erases-head | recovery/interrupted-rebuild-keeps-head.py |
| operator-interrupted-rotation-replaces-key | recovery/interrupted-rotation-keeps-key.py |
| operator-invalid-configuration-exit-code | cli/invalid-configuration-has-usage-exit-code.py |
| operator-ja25-import-misses-renamed-file | cli/import-finds-renamed-file.py |
| operator-ja6-restore-reuses-numbers | recovery/restore-never-reuses-numbers.py |
| operator-ja8-restore-loses-retired-files | recovery/restore-keeps-retired-files.py |
| operator-jb3-rotation-waits-for-majority | recovery/rotation-does-not-wait-for-majority.py |
| operator-jc12-forged-file-stays-answerable | recovery/forged-file-is-refused-after-recovery.py |
| operator-jc7-expired-withdrawal-returns | withdrawal/expired-withdrawal-does-not-return.py |
| operator-lost-epoch-confirms-old-generation | recovery/lost-epoch-confirms-no-old-generation.py |
| operator-new-method-bypasses-released-peer | packaging/new-method-uses-previous-peer.py |
| operator-offline-rotation-lowers-epoch | recovery/offline-rotation-never-lowers-epoch.py |
| operator-origin-hides-lost-store | recovery/origin-reports-lost-store.py |
| operator-origin-refuses-documented-durations | cli/origin-accepts-documented-durations.py |
| operator-origin-rollback-continues | recovery/origin-rollback-continues.py |
| operator-origin-rollback-refuses-archive | publish/origin-rollback-accepts-archive.py |
| operator-package-rollback-ends-hold | packaging/package-rollback-keeps-hold.py |
| operator-proxied-origin-cannot-restore | recovery/proxied-origin-restores.py |
| operator-purge-fails-on-mirror-disk | packaging/purge-succeeds-on-mirror-disk.py |
| operator-reconfigure-ignores-answers | packaging/reconfigure-applies-answers.py |
| operator-restore-recovers-retired-files | recovery/restore-recovers-retired-files.py |
| operator-restore-reverts-released-withdrawal | recovery/restore-keeps-withdrawal-of-old-origin.py |
| operator-restored-origin-withdrawal-misses-mirrors | recovery/restored-origin-withdrawal-reaches-mirrors.py |
| operator-rotation-reverts-roster | recovery/rotation-keeps-roster.py |
| operator-rotation-trusts-one-released-tracker | recovery/rotation-distrusts-one-old-tracker.py |
| operator-second-upgrade-deletes-live-files | store/second-upgrade-keeps-live-files.py |
| operator-snapshot-revert-misses-running-peer | recovery/snapshot-revert-reaches-running-peer.py |
| operator-stolen-key-outlives-rotation | recovery/rotation-revokes-stolen-key.py |
| operator-stolen-key-package-blocks-recovery | recovery/forged-package-does-not-block-recovery.py |
| operator-stolen-rotation-repeats-epoch | recovery/stolen-rotation-never-repeats-epoch.py |
| operator-theft-after-upgrade-keeps-retired-files | recovery/theft-after-upgrade-keeps-retired-files.py |
| operator-theft-recovery-keeps-retired-files | recovery/theft-recovery-keeps-retired-files.py |
| operator-theft-recovery-restores-dead-voters | recovery/theft-recovery-omits-dead-voters.py |
| operator-valid-key-reported-revoked | recovery/valid-key-is-not-reported-revoked.py |
| operator-verify-ignores-export | export/verify-checks-export.py |
| outage-doctor-passes-copied-state-directory | cli/doctor-detects-copied-state-directory.py |
| outage-failed-clean-reports-corruption | store/failed-clean-reports-no-corruption.py |
| outage-failed-refetch-is-not-retried | store/failed-refetch-is-retried.py |
| outage-restored-origin-reads-empty-archive | recovery/restored-origin-ignores-empty-archive.py |
| outage-rotation-reverts-archive-path | recovery/rotation-keeps-archive-path.py |
| outage-silent-plain-mirror-is-asked-twice | transfer/silent-plain-mirror-is-asked-once.py |
| outage-slow-plain-mirror-restarts-every-file | transfer/slow-plain-mirror-does-not-restart-every-file.py |
| powercut-archive-loses-metadata | publish/archive-metadata-survives-power-loss.py |
| powercut-moved-replica-refuses-export | export/moved-peer-accepts-own-export.py |
| powercut-removal-of-unpacked-upgrade | packaging/unpacked-upgrade-is-removable.py |
| powercut-upgraded-peer-keeps-forged-file | recovery/upgraded-peer-drops-forged-file.py |
| probes-isolated-origin-denies-live-file | recovery/isolated-origin-does-not-deny-live-file.py |
| probes-late-slowdown-keeps-plain-mirror | transfer/late-slowdown-leaves-plain-mirror.py |
| probes-one-error-excludes-fast-mirror | transfer/one-error-keeps-fast-mirror.py |
| probes-origin-without-majority-delays-stored-files | recovery/origin-without-majority-does-not-delay-stored-files.py |
| probes-restoring-origin-delays-next-mirror | apt/restoring-origin-does-not-delay-next-mirror.py |
| probes-restoring-origin-delays-released-peer | recovery/restoring-origin-does-not-delay-old-peer.py |
| publish-changed-package-under-dists-accepted | publish/changed-package-under-dists-is-refused.py |
| publish-corrupt-unchanged-copy-is-repaired | publish/corrupt-unchanged-copy-is-repaired.py |
| publish-dry-run-skips-verification | publish/dry-run-verifies-files.py |
| publish-failed-publish-overrides-later-one | publish/failed-publish-never-overrides-later-one.py |
| publish-failed-publishes-shorten-retention | publish/failed-publishes-keep-retention.py |
| publish-first-voter-votes-without-catch-up | recovery/first-voter-catches-up-before-voting.py |
| publish-keyring-accepts-damaged-armor-or-revoked-key | publish/keyring-refuses-damaged-armor-and-revoked-key.py |
| publish-keyring-accepts-suite-that-apt-rejects | publish/keyring-refuses-suite-that-apt-rejects.py |
| publish-known-memory-mapped-write-missed | publish/memory-mapped-write-is-detected.py |
| publish-known-origin-stops-after-acknowledgement | publish/acknowledged-generation-survives-origin-stop.py |
| publish-known-restarted-voter-blocks-majority | publish/restarted-voter-joins-majority.py |
| publish-known-tracker-change-lost-in-merge | recovery/merge-keeps-tracker-change.py |
| publish-known-unchanged-corrupt-copy-acknowledged | publish/corrupt-unchanged-copy-is-not-acknowledged.py |
| publish-known-voter-backups-lose-head | recovery/head-survives-voter-backups.py |
| publish-live-file-with-four-retired-paths | publish/live-file-with-four-retired-paths-is-served.py |
| publish-older-date-accepted-after-inrelease-only | publish/older-date-is-refused-after-inrelease-only.py |
| publish-origin-transfer-stalls-on-request-body | transfer/request-body-does-not-stall-origin.py |
| publish-peers-follow-when-origin-returns | publish/peers-follow-when-origin-returns.py |
| publish-refused-publish-blocks-disk-space | publish/refused-publish-frees-disk-space.py |
| publish-removed-tracker-confirms-previous-head | recovery/removed-tracker-confirms-no-previous-head.py |
| publish-replaced-only-voter-confirms-old-head | recovery/replaced-only-voter-confirms-no-old-head.py |
| publish-replaced-only-voter-still-commits | recovery/replaced-only-voter-cannot-commit.py |
| publish-restore-reverts-withdrawal-of-previous-release | recovery/restore-keeps-withdrawal-of-old-release.py |
| publish-retired-file-unknown-to-lagging-peer | store/lagging-peer-serves-retired-file.py |
| publish-second-origin-commits-earlier-archive | publish/second-origin-commits-no-earlier-archive.py |
| publish-slow-failure-without-majority | publish/publish-fails-promptly-without-majority.py |
| publish-sources-without-sha256-not-checked | publish/sources-without-sha256-are-checked.py |
| publish-undo-during-publish-is-omitted | publish/undo-during-publish-is-included.py |
| publish-withdrawal-not-exported-to-mirrors | publish/withdrawal-is-exported-to-mirrors.py |
| publisher-hung-archive-blocks-commands | publish/hung-archive-does-not-block-commands.py |
| publisher-hung-archive-write-blocks-stop | publish/hung-archive-write-does-not-block-stop.py |
| publisher-withdrawal-fails-running-publish | publish/running-publish-survives-withdrawal.py |
| recheck-https-mirror-error-fails-upgrade | apt/upgrade-survives-https-mirror-error.py |
| recheck-process-limit-downloads-withdrawn-file | withdrawal/withdrawn-file-is-refused-under-process-limit.py |
| recheck-unreachable-origin-fails-update | apt/update-survives-unreachable-origin.py |
| recheck-update-hides-mirror-error | apt/update-reports-mirror-error.py |
| recorder-restarting-origin-delays-lost-file | recovery/lost-file-fails-promptly-while-origin-restarts.py |
| recovery-corrected-clock-keeps-uploading | network/corrected-clock-keeps-upload-limit.py |
| recovery-downgrade-hides-restore | recovery/restore-is-detected-after-downgrade.py |
| recovery-record-omits-packages-of-previous-release | recovery/record-includes-packages-of-old-release.py |
| recovery-restored-origin-accepts-changed-package | recovery/restored-origin-refuses-changed-package.py |
| recovery-restoring-origin-denies-live-file | recovery/restoring-origin-does-not-deny-live-file.py |
| recovery-rotation-expires-files-of-released-replica | recovery/rotation-keeps-files-of-old-export.py |
| redial-two-isolated-peers-stop-following | network/two-isolated-peers-keep-following.py |
| repair-late-undo-keeps-delta-withdrawn | delta/late-undo-restores-delta.py |
| repair-replace-mirror-overwrites-rate | cli/replace-mirror-keeps-rate.py |
| replica-accumulated-copy-is-deleted | export/accumulated-copy-is-preserved.py |
| replica-emptied-export-counts-as-complete | export/emptied-export-is-incomplete.py |
| replica-linked-snapshot-is-deleted | export/linked-snapshot-is-preserved.py |
| replica-locked-export-stops-switch | export/locked-export-does-not-stop-switch.py |
| replica-rebuilt-catalog-exports-forged-file | export/rebuilt-catalog-exports-no-forged-file.py |
| replica-repair-changes-tree-under-reader | export/repair-keeps-tree-stable-for-reader.py |
| replica-status-precedes-first-switch | export/status-is-available-before-first-switch.py |
| replica-upgrade-refuses-own-export | export/upgrade-accepts-own-export.py |
| reports-address-space-limit | packaging/programs-run-under-address-space-limit.py |
| reports-altered-swarm-name-is-not-diagnosed | cli/altered-swarm-name-is-diagnosed.py |
| reports-archive-is-a-mount-point | publish/archive-may-be-mount-point.py |
| reports-congestion-control-refusal-stops-peer | network/peer-starts-when-congestion-control-is-refused.py |
| reports-dead-address-of-mirror | network/dead-address-of-mirror-is-skipped.py |
| reports-early-request-poisons-cdn | transfer/early-request-does-not-poison-cdn.py |
| reports-export-in-image-layer-stops-replica | export/export-works-in-image-layer.py |
| reports-head-refusal-hides-mirror | transfer/mirror-that-refuses-head-is-used.py |
| reports-hole-punch-fails-between-rejecting-routers | network/hole-punch-works-between-rejecting-routers.py |
| reports-inodes-exhausted | store/peer-survives-inode-exhaustion.py |
| reports-invalid-swarm-file-exit-code | cli/invalid-swarm-file-has-usage-exit-code.py |
| reports-ipv6-change-restarts-ipv4-download | network/ipv6-change-keeps-ipv4-download.py |
| reports-mdns-uses-one-subnet | network/mdns-uses-every-subnet.py |
| reports-nala-fails-ahead-of-mirror | apt/nala-installs-ahead-of-mirror.py |
| reports-nat64-redirect-is-refused | network/nat64-redirect-is-followed.py |
| reports-nat64-redirect-reaches-loopback | network/nat64-redirect-never-reaches-loopback.py |
| reports-prefetch-ignores-phasing | apt/prefetch-respects-phasing.py |
| reports-router-reboot-loses-mapping | network/port-mapping-survives-router-reboot.py |
| reports-silent-first-nameserver | network/silent-first-nameserver-is-skipped.py |
| reports-unwritable-tmp-installs-withdrawn-package | withdrawal/withdrawn-package-is-refused-without-tmp.py |
| reports-upnp-description-is-rejected | network/upnp-description-is-accepted.py |
| reports-wrong-ipv6-address-is-announced | network/reachable-ipv6-address-is-announced.py |
| resolve-new-package-without-tracker | store/new-package-resolves-without-tracker.py |
| restore-repeated-epoch-with-released-peer | recovery/repeated-epoch-reaches-old-peer.py |
| resume-outage-installs-withdrawn-package | withdrawal/withdrawal-is-enforced-after-resume-in-outage.py |
| retest-chown-before-upgrade-expires-retired-files | recovery/chown-before-upgrade-keeps-retired-files.py |
| retest-restarting-voter-repeats-publish | publish/restarting-voter-does-not-repeat-publish.py |
| retest-rsync-restore-loses-acknowledged-head | recovery/rsync-restore-keeps-acknowledged-head.py |
| retest-slow-downlink-starves-awaited-package | transfer/slow-downlink-serves-awaited-package-first.py |
| retries-equal-process-ids-break-failover | apt/failover-works-with-equal-process-ids.py |
| retries-hook-skips-own-mirror | withdrawal/hook-asks-own-mirror.py |
| retries-hook-trusts-starting-peer | withdrawal/hook-distrusts-starting-peer.py |
| retries-mirror-error-defeats-origin-check | apt/origin-check-survives-mirror-error.py |
| retries-other-mirror-bypasses-peer | apt/other-mirror-uses-peer.py |
| retries-redirect-loop-skips-deferred-origin | apt/redirect-loop-reaches-deferred-origin.py |
| review-backup-after-init-reuses-numbers | recovery/backup-after-init-never-reuses-numbers.py |
| review-canceled-update-fails-another-client | apt/canceled-update-does-not-fail-other-client.py |
| review-export-shows-earlier-content-at-live-path | export/live-path-has-current-content.py |
| review-failed-publishes-expire-retired-files | publish/failed-publishes-keep-retired-files.py |
| review-origin-ignores-truncated-copy | publish/origin-detects-truncated-copy.py |
| review-truncated-file-stays-in-export | export/truncated-file-leaves-export.py |
| review-undo-refused-while-a-response-is-open | withdrawal/undo-applies-while-response-is-open.py |
| review-verify-keeps-corrupt-exported-hash-list | export/verify-repairs-corrupt-hash-list.py |
| review-withdrawal-during-apt-download | withdrawal/withdrawal-applies-during-download.py |
| rollback-failed-export-stays-incomplete | publish/failed-archive-metadata-write-is-completed.py |
| rotation-after-joint-restore-loses-withdrawal | recovery/rotation-after-joint-restore-keeps-withdrawal.py |
| rotation-bulk-withdrawal-loses-missed-one | recovery/merge-keeps-withdrawal.py --without-undo |
| rotation-by-previous-release-reverts-roster | recovery/rotation-by-old-release-keeps-roster.py |
| rotation-obsolete-missed-changes-restores-dead-voters | recovery/obsolete-missed-changes-omit-dead-voters.py |
| rotation-revoked-key-cannot-withdraw | recovery/revoked-key-cannot-withdraw.py |
| rotation-theft-recovery-waits-for-stopped-voters | recovery/theft-recovery-does-not-wait-for-stopped-voters.py |
| runbook-doctor-passes-moved-state-directory | cli/doctor-detects-moved-state-directory.py |
| runbook-held-replica-loses-export | export/held-peer-keeps-export.py |
| runbook-restore-reverts-archive-path | recovery/restore-keeps-archive-path.py |
| runbook-restored-origin-ignores-archive | recovery/restored-origin-reads-archive.py |
| scrub-catch-up-drops-retired-files | export/catch-up-keeps-retired-files.py |
| scrub-lost-state-keeps-corrupt-export | export/corrupt-export-is-repaired-after-lost-state.py |
| scrub-lost-store-refetches-index-deltas | export/lost-store-does-not-refetch-index-deltas.py |
| scrub-stale-cursor-skips-files | store/scrub-with-stale-cursor-checks-all-files.py |
| scrub-verify-passes-corrupt-export | export/verify-detects-corrupt-export.py |
| signer-corrupt-prepared-delta-is-published | delta/corrupt-prepared-delta-is-not-published.py |
| signer-wrong-clock-accepts-expired-suite | publish/expired-suite-is-refused-despite-wrong-clock.py |
| skipped-full-month-name-is-refused | publish/full-month-name-is-accepted.py |
| skipped-partitioned-tracker-stops-redials | network/redials-continue-with-partitioned-tracker.py |
| skipped-second-loss-drops-by-hash-index | export/second-loss-keeps-by-hash-index.py |
| skipped-stale-mirror-stops-redials | network/redials-continue-with-stale-mirror.py |
| snapshot-adopted-copy-loses-files | export/adopted-copy-keeps-files.py |
| snapshot-copy-loses-own-packages | export/copy-keeps-own-packages.py |
| snapshot-preserved-directory-keeps-withdrawn-file | export/withdrawn-file-leaves-preserved-directory.py |
| snapshot-reader-during-refresh-loses-tree | export/reader-keeps-tree-during-refresh.py |
| snapshot-rotation-ends-exported-files | export/rotation-keeps-exported-files.py |
| snapshot-second-adoption-loses-package | export/second-adoption-keeps-package.py |
| snapshot-seeded-export-loses-files | export/seeded-export-keeps-files.py |
| snapshot-stored-retired-package-gets-503 | store/stored-retired-package-is-served.py |
| snapshot-subdirectory-copy-mixes-generations | export/subdirectory-copy-has-one-generation.py |
| snapshot-theft-with-restore-ends-retired-files | recovery/theft-with-restore-keeps-retired-files.py |
| speed-floor-is-missed | transfer/download-meets-speed-floor.py |
| speed-idle-mirror-replaces-peers | transfer/idle-mirror-does-not-replace-peers.py |
| speed-missing-bases-delay-upgrade | delta/missing-bases-do-not-delay-upgrade.py |
| stall-paced-origin-session-blocks-fallback | transfer/paced-origin-session-allows-fallback.py |
| stall-slow-uplinks-beside-idle-origin | transfer/slow-uplinks-yield-to-idle-origin.py |
| steward-restarted-catch-up-drops-retired-files | export/restarted-catch-up-keeps-retired-files.py |
| steward-second-loss-drops-retired-package | export/second-loss-keeps-retired-package.py |
| store-blocked-write-stops-stored-files | store/stored-files-are-served-during-blocked-write.py |
| store-blocked-write-suppresses-withdrawal | withdrawal/withdrawal-applies-during-blocked-write.py |
| store-catalog-key-bit-flip | store/catalog-survives-key-bit-flip.py |
| store-collection-deletes-file-retired-again | store/collection-keeps-file-retired-again.py |
| store-damaged-local-state-ends-hold | withdrawal/hold-survives-damaged-local-state.py |
| store-database-length-bit-flip | store/database-survives-length-bit-flip.py |
| store-deleted-export-counts-as-exported | export/deleted-export-is-not-counted-as-exported.py |
| store-export-ahead-of-restored-state | export/export-ahead-of-restored-state-does-not-regress.py |
| store-export-changes-under-reader | export/tree-is-stable-for-reader.py |
| store-export-deletes-linked-copy | export/linked-copy-is-preserved.py |
| store-export-deletes-rsync-mirror | export/rsync-mirror-is-preserved.py |
| store-export-incomplete-after-verify | export/export-is-complete-after-verify.py |
| store-export-keeps-bit-rot | export/bit-rot-is-repaired.py |
| store-export-keeps-truncated-file | export/truncated-file-is-repaired.py |
| store-export-mixes-generations-in-slow-copy | export/slow-copy-has-one-generation.py |
| store-export-of-previous-release | export/export-of-old-release-is-continued.py |
| store-export-retries-failed-sync | export/failed-fsync-prevents-switch.py |
| store-export-serves-oldest-retired-content | export/retired-path-has-newest-content.py |
| store-file-of-other-owner-unreadable | store/file-of-other-owner-is-readable.py |
| store-foreign-directory-stops-export | export/foreign-directory-does-not-stop-export.py |
| store-full-replica-refetches-forever | export/full-store-does-not-refetch-forever.py |
| store-generation-regresses-after-failed-commit | store/generation-never-regresses-after-failed-commit.py |
| store-held-catalog-not-rebuilt | store/held-catalog-is-rebuilt.py |
| store-hold-not-applied-after-kill | withdrawal/hold-applies-after-kill.py |
| store-hold-on-full-store | withdrawal/hold-works-on-full-store.py |
| store-hold-without-generation | withdrawal/hold-works-without-generation.py |
| store-import-fails-on-file-name | cli/import-accepts-any-file-name.py |
| store-list-fails-on-full-disk | store/list-works-on-full-disk.py |
| store-lost-local-state-ends-hold | withdrawal/hold-survives-lost-local-state.py |
| store-lost-local-state-unprotects-served-file | store/lost-local-state-protects-served-file.py |
| store-lost-store-downloaded-again | export/lost-store-is-not-downloaded-again.py |
| store-lost-store-on-full-disk | store/lost-store-recovers-on-full-disk.py |
| store-lost-writeback-error | store/writeback-error-is-detected.py |
| store-lowered-limit-deletes-live-files | store/lowered-limit-keeps-live-files.py |
| store-ranges-before-power-loss | store/ranges-survive-power-loss.py |
| store-readable-file-stays-out-of-export | export/readable-file-enters-export.py |
| store-rebuilt-catalog-drops-retired-files | store/rebuilt-catalog-keeps-retired-files.py |
| store-repair-in-clear-text | store/repair-avoids-clear-text.py |
| store-replica-cannot-start-on-full-disk | export/exporting-peer-starts-on-full-disk.py |
| store-replica-lacks-index-object | export/exporting-peer-stores-index-object.py |
| store-restored-disk-lowers-generation | store/restored-disk-never-lowers-generation.py |
| store-restored-disk-serves-earlier-content | store/restored-disk-serves-current-content.py |
| store-scrub-is-postponed | store/scrub-is-not-postponed.py |
| store-short-runs-never-collect | store/short-runs-collect-garbage.py |
| store-spare-tree-outlives-export | export/spare-tree-ends-with-export.py |
| store-two-peers-share-export | export/two-peers-cannot-share-export.py |
| store-verify-overlooks-deleted-retired-file | store/verify-detects-deleted-retired-file.py |
| store-verify-skips-export | export/verify-includes-export.py |
| store-withdrawn-file-stays-exported | export/withdrawn-file-leaves-export.py |
| swarm-brief-full-disk-loses-deltas | delta/deltas-survive-brief-full-disk.py |
| swarm-clock-step-accepts-older-date | publish/older-date-is-refused-after-clock-step.py |
| swarm-delta-build-blocks-restore | delta/build-does-not-block-restore.py |
| swarm-slow-networkmanager-ends-pause | network/pause-survives-slow-networkmanager.py |
| sysadmin-interrupted-doctor-reports-failure | cli/interrupted-doctor-reports-no-failure.py |
| sysadmin-offline-import-aborts | cli/offline-import-completes.py |
| sysadmin-precautionary-rotation-drops-retired-files | recovery/precautionary-rotation-keeps-retired-files.py |
| sysadmin-reconfigure-drops-unapplied-answer | packaging/reconfigure-keeps-unapplied-answer.py |
| sysadmin-refused-export-directory-exit-code | cli/refused-export-directory-has-usage-exit-code.py |
| sysadmin-restore-expires-file-retired-again | store/restore-keeps-file-retired-again.py |
| sysadmin-upgrade-expires-retired-files | recovery/upgrade-keeps-retired-files.py |
| transfer-404-after-brief-mirror-failure | transfer/brief-mirror-failure-causes-no-404.py |
| transfer-404-while-holder-delivers | transfer/delivering-holder-prevents-404.py |
| transfer-blocked-disk-bans-honest-peer | network/blocked-disk-bans-no-honest-peer.py |
| transfer-cancel-of-large-upgrade-crashes-relay | network/relay-survives-cancel-of-large-upgrade.py |
| transfer-descriptor-exhaustion-bans-honest-holder | network/descriptor-exhaustion-bans-no-honest-holder.py |
| transfer-fallback-to-origin-crawls | transfer/fallback-to-origin-is-fast.py |
| transfer-false-current-flag-uploads-withdrawn-file | withdrawal/false-current-flag-gets-no-withdrawn-file.py |
| transfer-false-size-lowers-origin-access | network/false-size-keeps-origin-access.py |
| transfer-holder-forgets-file-after-descriptor-exhaustion | network/holder-keeps-file-after-descriptor-exhaustion.py |
| transfer-lan-peer-has-session-with-remote-origin | network/lan-peer-has-no-session-with-remote-origin.py |
| transfer-large-download-starves-second-client | transfer/large-download-does-not-starve-second-client.py |
| transfer-one-slow-mirror-stalls-upgrade | transfer/one-slow-mirror-does-not-stall-upgrade.py |
| transfer-rejecting-neighbor-blocks-fallback | transfer/rejecting-neighbor-allows-fallback.py |
| transfer-resume-from-mirror-without-range-never-finishes | transfer/resume-from-mirror-without-range-finishes.py |
| transfer-session-stays-silent-after-outage | network/session-recovers-after-outage.py |
| transfer-slow-large-file-from-plain-mirror-never-finishes | transfer/slow-large-file-from-plain-mirror-finishes.py |
| transfer-slow-mirror-never-yields-to-origin | transfer/slow-mirror-yields-to-origin.py |
| transfer-unread-replies-exhaust-origin-memory | network/unread-replies-use-bounded-origin-memory.py |
| trickle-http-fallback-starves-popular-files | transfer/http-fallback-serves-popular-files.py |
| trickle-retired-files-probe-every-mirror | transfer/retired-files-do-not-probe-every-mirror.py |
| unlink-corrupt-file-is-listed-complete | store/undeletable-corrupt-file-is-not-listed-complete.py |
| unlink-retired-miss-hides-mirror | transfer/retired-miss-keeps-mirror.py |
| unlink-undeletable-file-aborts-verify | store/verify-continues-after-undeletable-file.py |
| unlisted-expired-withdrawal-returns | withdrawal/withdrawal-outlasts-expiry.py |
| unlisted-hold-ends-while-peer-is-stopped | withdrawal/hold-survives-stopped-peer.py |
| unlisted-merge-loses-withdrawal | recovery/merge-keeps-withdrawal.py |
| unlisted-standby-origin-repeats-generation | recovery/standby-origin-never-repeats-generation.py |
| unlisted-young-head-hides-mirror-update | apt/young-head-shows-mirror-update.py |
| voter-failback-keeps-acknowledged-head | recovery/failback-keeps-acknowledged-head.py |
| voter-jump-expires-files-of-released-peer | recovery/jump-keeps-files-of-old-peer.py |
| voter-lost-head-replaces-acknowledged-one | recovery/lost-head-never-replaces-acknowledged-one.py |
| voter-paused-publish-reuses-numbers | recovery/paused-publish-never-reuses-numbers.py |
| voter-refused-head-prevents-jump | recovery/refused-head-allows-jump.py |
| wifi-pdiff-index-is-not-stored | store/pdiff-index-is-stored.py |
| workers-failed-renewal-keeps-port-mapping | network/failed-renewal-ends-port-mapping.py |
| workers-missing-deltas-time-out-in-series | delta/missing-deltas-time-out-together.py |
| workers-prefetch-exceeds-worker-limit | delta/prefetch-respects-worker-limit.py |
| workers-resumed-peer-dials-neighbor-late | network/resumed-peer-dials-neighbor-promptly.py |
| workstation-blocked-mirrors-delay-every-install | transfer/blocked-mirrors-do-not-delay-every-install.py |
| workstation-download-limit-doubles | apt/download-limit-is-not-doubled.py |
| workstation-missing-component-stops-prefetch | apt/prefetch-survives-missing-component.py |
| workstation-printed-uris-are-missing | apt/printed-uris-exist.py |
| workstation-redirected-source-package-fails | apt/redirected-source-package-downloads.py |
| workstation-resumed-peer-installs-withdrawn-package | withdrawal/resumed-peer-refuses-withdrawn-package.py |
