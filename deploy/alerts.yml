# Example Prometheus rules. Scrape each cluster or site as a job of its own.
groups:
  - name: twinlog
    rules:
      - alert: TwinlogNoLockManager
        # A node that cannot judge the scraper's token says only whether it is ready, which it is not without a lock manager.
        # A site with no metrics counts for an hour, and then for as long as Prometheus tries to scrape it.
        # A job that has never had the lock manager, such as one of read replicas, needs only a ready node.
        expr: >-
          (
            group by (job) (last_over_time(twinlog_ready[1h]))
            or (group by (job) (up) and group by (job) (last_over_time(twinlog_ready[15d])))
          )
          unless group by (job) (twinlog_lock_manager == 1 or (twinlog_ready == 1 unless twinlog_lock_manager))
          unless (group by (job) (twinlog_ready == 1) unless group by (job) (max_over_time(twinlog_lock_manager[15d]) == 1))
          or absent(last_over_time(twinlog_ready[1h]))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Transactions are refused. `twinlog status` says what the cluster waits for.
      - alert: TwinlogCredentialsUnconfirmed
        expr: max by (job) (twinlog_credentials_unconfirmed) == 1
        labels: {severity: page}
        annotations:
          summary: Only the root token works. Revoke what may have come back, and run `twinlog credentials confirm`.
      - alert: TwinlogWaitsForSeats
        expr: max by (job, seat) (twinlog_awaited_seat) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The cluster waits for seat {{ $labels.seat }}. Bring it back, or run the `twinlog seats lost` that `twinlog status` gives.
      - alert: TwinlogNoNodeToSpare
        expr: twinlog_may_lose_one == 0 and twinlog_lock_manager == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more node down stops the cluster, and may empty its memory tables.
      - alert: TwinlogReset
        # The second comparison reaches back past an outage in which nothing was scraped.
        expr: >-
          max by (job) (max_over_time(twinlog_epoch[10m])) > min by (job) (min_over_time((twinlog_epoch > 0)[10m:]))
          or max by (job) (twinlog_epoch) > (max by (job) (max_over_time(twinlog_epoch[15d] offset 10m)) > 0)
        labels: {severity: page}
        annotations:
          summary: The memory tables were emptied. `twinlog status` gives the time and the cause.
      - alert: TwinlogDivergence
        expr: increase(twinlog_divergences_total[1h]) > 0 or twinlog_divergence_disputed == 1 or twinlog_tables_withheld == 1
        labels: {severity: page}
        annotations:
          summary: The tables of {{ $labels.instance }} differed from the others'. Run `twinlog verify`, and test that machine.
      - alert: TwinlogTableWaits
        expr: twinlog_tables_withheld == 1 and twinlog_divergence_disputed == 1
        labels: {severity: page}
        annotations:
          summary: The seats differ in a table, and no majority says which is right. Bring back any absent seat, or run `twinlog verify --trust SEAT`.
      - alert: TwinlogClockUnconfirmed
        expr: max by (job) (twinlog_clock_unconfirmed) == 1
        labels: {severity: ticket}
        annotations:
          summary: Disk rows do not expire. Check the wall clocks, and run `twinlog clock confirm`.
      - alert: TwinlogSeatDown
        expr: twinlog_seat_up == 0 and on (job, instance) twinlog_lock_manager == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Seat {{ $labels.seat }} is not voting in the {{ $labels.log }} group.
      - alert: TwinlogRackHoldsTooManySeats
        expr: >-
          2 * twinlog_rack_seats{rack!=""} >= on (job, instance) group_left () (sum by (job, instance) (twinlog_rack_seats) > 1)
          and on (job, instance) twinlog_lock_manager == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The cluster stops if rack {{ $labels.rack }} goes down, since it holds half of the seats or more.
      - alert: TwinlogFailovers
        expr: changes(twinlog_registration[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: The lock manager keeps changing.
      - alert: TwinlogMemoryNearLimit
        expr: twinlog_table_bytes / twinlog_table_limit_bytes > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: At the limit, writes that grow memory tables are refused.
      - alert: TwinlogRefusals
        expr: sum by (job, code) (rate(twinlog_failures_total{code=~"overloaded|memory_full|timed_out|internal"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Requests fail with {{ $labels.code }}.
      - alert: TwinlogSlowCommits
        expr: >-
          histogram_quantile(0.99, sum by (job, le, log) (rate(twinlog_commit_latency_seconds_bucket{log="memory"}[5m]))) > 0.02
          or histogram_quantile(0.99, sum by (job, le, log) (rate(twinlog_commit_latency_seconds_bucket{log="disk"}[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One commit in a hundred of the {{ $labels.log }} log takes over {{ $value | humanizeDuration }}.
      - alert: TwinlogCertificateExpires
        expr: twinlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} has under 30 days left. Renew it with `twinlog certs --renew`.
      # Each site has backups of its own, and only the primary's count.
      - alert: TwinlogBackupOld
        expr: min by (job) (twinlog_backup_age_seconds) > 26 * 3600 < Inf unless on (job) max by (job) (twinlog_primary) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The newest backup is {{ $value | humanizeDuration }} old.
      - alert: TwinlogBackupNeeded
        expr: min by (job) (twinlog_backup_age_seconds) == Inf unless on (job) max by (job) (twinlog_primary) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The cluster has had no backup since it was restored. Take one, or start `twinlog backup --follow` in a new folder.
      - alert: TwinlogBackupBehind
        expr: >-
          min by (job) (twinlog_backup_age_seconds{kind="continuous"}) > 60
          unless min by (job) (twinlog_backup_age_seconds{kind="full"}) < min by (job) (twinlog_backup_age_seconds{kind="continuous"})
          unless on (job) max by (job) (twinlog_primary) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The continuous backup has stopped. Start `twinlog backup --follow` again, or take a full backup if you ended it.
      - alert: TwinlogStandbyBehind
        expr: min by (job) (twinlog_standby_lag_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A switch to this site would lose commits. `twinlog standby status` says why it is behind.
      - alert: TwinlogPrimaryWaits
        expr: max by (job) (twinlog_primary_waits) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The primary serves only stale reads until it hears from the other site. `twinlog status` says how to end the wait.
      - alert: TwinlogDiskNearlyFull
        expr: twinlog_disk_free_bytes < 0.1 * twinlog_disk_size_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} has under a tenth free. `twinlog table list` has the tables' sizes.
      - alert: TwinlogCouldNotRestart
        expr: twinlog_could_restart == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A restarted node could not rejoin. `twinlog status` on {{ $labels.instance }} says why.
