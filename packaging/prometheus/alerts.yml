# Example alert rules. They assume scrape jobs whose names start with "pkgswarm", one for each swarm.
groups:
  - name: pkgswarm
    rules:
      - alert: PkgswarmDaemonDown
        expr: up{job=~"pkgswarm.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check its systemd unit."

      - alert: PkgswarmOriginWithoutMajority
        expr: pkgswarm_origin_synchronized == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The origin cannot reach a tracker majority, so publishing has stopped. Restore the trackers."

      - alert: PkgswarmPublishFailed
        expr: increase(pkgswarm_origin_failed_publish_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A publish failed. Read the origin's log and publish again."

      - alert: PkgswarmNoRecentPublish
        expr: time() - max by (job) (pkgswarm_tracker_head_timestamp_seconds) > 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "Nothing was published for a day. Check the archive tool's post-publish command."

      - alert: PkgswarmOriginLostFiles
        expr: pkgswarm_origin_lost_file_count > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The origin lacks {{ $value }} files. Its status lists them."

      - alert: PkgswarmReplicaIncomplete
        expr: pkgswarm_origin_copy_count <= pkgswarm_origin_replicas
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The files have only {{ $value }} copies. Run pkgswarm doctor at the origin."

      - alert: PkgswarmTrackerNotVoting
        expr: pkgswarm_tracker_catching_up == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot catch up. Check its connections to the other trackers."

      - alert: PkgswarmConflictingHeads
        expr: '{__name__=~"pkgswarm_.+_conflicting_generation"} > 0'
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw generation {{ $value }} used twice. Run pkgswarm rotate-key --stolen, and publish."

      - alert: PkgswarmTrackerBehind
        expr: pkgswarm_tracker_generation < on (job) group_left max by (job) (pkgswarm_tracker_generation)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the newest generation. Check its connections to the other trackers."

      - alert: PkgswarmPeerBehind
        expr: pkgswarm_peer_generation < pkgswarm_peer_latest_generation and pkgswarm_peer_on_hold == 0 and pkgswarm_peer_in_rollout == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot apply the newest generation. Run pkgswarm doctor there."

      - alert: PkgswarmPeerStalled
        expr: pkgswarm_peer_stalled_download_count > 0 or pkgswarm_peer_store_full == 1 or pkgswarm_peer_exported_generation == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a stalled download, a full store or an incomplete export. Run pkgswarm doctor there."

      - alert: PkgswarmLowPeerShare
        expr: >
          sum by (job) (increase(pkgswarm_origin_report_server_bytes_total[1d]))
          > sum by (job) (increase(pkgswarm_origin_report_peer_bytes_total[1d])) + sum by (job) (increase(pkgswarm_origin_report_delta_saved_bytes_total[1d]))
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Servers supply most downloads. Check the trackers and the peers' firewalls."

      - alert: PkgswarmTrackerUnreachable
        expr: pkgswarm_origin_report_tracker_reachable == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The origin cannot reach tracker {{ $labels.address }}. Run pkgswarm doctor there."

      - alert: PkgswarmMirrorUnreachable
        expr: pkgswarm_origin_report_mirror_reachable == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.url }} does not answer. Tell its operator, or run pkgswarm roster remove-mirror."

      - alert: PkgswarmMirrorBehind
        expr: pkgswarm_origin_report_mirror_lag_seconds > 8 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.url }} lags by {{ $value | humanizeDuration }}. Tell its operator, or run pkgswarm roster remove-mirror."

      - alert: PkgswarmUpstreamNotFollowed
        expr: pkgswarm_origin_upstream_errors > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "serve cannot publish the upstream's release of {{ $value }} suites. Run pkgswarm doctor there."

      - alert: PkgswarmSlowSpread
        expr: pkgswarm_origin_report_current_peer_count < 0.9 * pkgswarm_origin_report_online_peer_count
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} online peers have the newest generation. Unless the others are on hold, run pkgswarm doctor on one."
