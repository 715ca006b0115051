# Run with: promtool test rules testing/alerts-test.yml
rule_files: [../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a reset after an outage of an hour
    interval: 1m
    input_series:
      - {series: 'twinlog_epoch{instance="n1"}', values: "3x19 stale _x59 0 4x30"}
    alert_rule_test:
      - {alertname: TwinlogReset, eval_time: 19m, exp_alerts: []}
      - alertname: TwinlogReset
        eval_time: 83m
        exp_alerts: &reset
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The memory tables were emptied. `twinlog status` gives the time and the cause.
      - {alertname: TwinlogReset, eval_time: 100m, exp_alerts: []}
  - name: a reset soon after the founding, which is none itself
    interval: 1m
    input_series:
      - {series: 'twinlog_epoch{instance="n1"}', values: "0x14 1x4 2x5"}
    alert_rule_test:
      - {alertname: TwinlogReset, eval_time: 18m, exp_alerts: []}
      - {alertname: TwinlogReset, eval_time: 22m, exp_alerts: *reset}
  - name: a long outage that kept the epoch
    interval: 1m
    input_series:
      - {series: 'twinlog_epoch{instance="n1"}', values: "3x19 stale _x59 0 3x30"}
    alert_rule_test:
      - {alertname: TwinlogReset, eval_time: 83m, exp_alerts: []}
  - name: a wait for one seat, which only some of the nodes know of
    interval: 1m
    input_series:
      - {series: 'twinlog_awaited_seat{instance="n1", seat="n3"}', values: "0x4 1x4 0x4"}
      - {series: 'twinlog_awaited_seat{instance="n1", seat="n2"}', values: "0x14"}
      - {series: 'twinlog_awaited_seat{instance="n2", seat="n3"}', values: "0x14"}
    alert_rule_test:
      - {alertname: TwinlogWaitsForSeats, eval_time: 3m, exp_alerts: []}
      - alertname: TwinlogWaitsForSeats
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, seat: n3}
            exp_annotations:
              summary: The cluster waits for seat n3. Bring it back, or run the `twinlog seats lost` that `twinlog status` gives.
      - {alertname: TwinlogWaitsForSeats, eval_time: 12m, exp_alerts: []}
  - name: a tie, which the operator ends while the wrong seat still withholds the table
    interval: 1m
    input_series:
      - {series: 'twinlog_tables_withheld{instance="n1"}', values: "0x4 1x9"}
      - {series: 'twinlog_divergence_disputed{instance="n1"}', values: "0x4 1x4 0x4"}
    alert_rule_test:
      - {alertname: TwinlogTableWaits, eval_time: 3m, exp_alerts: []}
      - alertname: TwinlogTableWaits
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1}
            exp_annotations:
              summary: The seats differ in a table, and no majority says which is right. Bring back any absent seat, or run `twinlog verify --trust SEAT`.
      - {alertname: TwinlogTableWaits, eval_time: 12m, exp_alerts: []}
  - name: credentials that await confirmation, and then an outage
    interval: 1m
    input_series:
      - {series: 'twinlog_ready{instance="n1"}', values: "1x5 0x5"}
      - {series: 'twinlog_credentials_unconfirmed{instance="n1"}', values: "1x11"}
    alert_rule_test:
      - {alertname: TwinlogNoLockManager, eval_time: 4m, exp_alerts: []}
      - alertname: TwinlogCredentialsUnconfirmed
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Only the root token works. Revoke what may have come back, and run `twinlog credentials confirm`.
      - alertname: TwinlogNoLockManager
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Transactions are refused. `twinlog status` says what the cluster waits for.
  - name: a continuous backup stops, and a full one is taken later
    interval: 1m
    input_series:
      - {series: 'twinlog_backup_age_seconds{kind="continuous"}', values: "3x10 60+60x1700"}
      - {series: 'twinlog_backup_age_seconds{kind="full"}', values: "100000x29 0+60x1700"}
    alert_rule_test:
      - {alertname: TwinlogBackupOld, eval_time: 9m, exp_alerts: []}
      - {alertname: TwinlogBackupBehind, eval_time: 9m, exp_alerts: []}
      - alertname: TwinlogBackupBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The continuous backup has stopped. Start `twinlog backup --follow` again, or take a full backup if you ended it.
      - {alertname: TwinlogBackupBehind, eval_time: 35m, exp_alerts: []}
      - alertname: TwinlogBackupOld
        eval_time: 1650m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The newest backup is 1d 3h 0m 0s old.
  - name: a standby's link stops, and the primary has no lag
    interval: 1m
    input_series:
      - {series: 'twinlog_standby_lag_seconds{job="east"}', values: "NaN+0x20"}
      - {series: 'twinlog_standby_lag_seconds{job="west"}', values: "0.2x10 60+60x10"}
    alert_rule_test:
      - {alertname: TwinlogStandbyBehind, eval_time: 9m, exp_alerts: []}
      - alertname: TwinlogStandbyBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: page, job: west}
            exp_annotations:
              summary: A switch to this site would lose commits. `twinlog standby status` says why it is behind.
  - name: a restored cluster gets its first backup after half an hour
    interval: 1m
    input_series:
      - {series: 'twinlog_backup_age_seconds{kind="continuous"}', values: "NaN+0x40"}
      - {series: 'twinlog_backup_age_seconds{kind="full"}', values: "Inf+0x29 0+60x10"}
    alert_rule_test:
      - alertname: TwinlogBackupNeeded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The cluster has had no backup since it was restored. Take one, or start `twinlog backup --follow` in a new folder.
      - {alertname: TwinlogBackupOld, eval_time: 6m, exp_alerts: []}
      - {alertname: TwinlogBackupNeeded, eval_time: 31m, exp_alerts: []}
  - name: five of nine seats in one rack, until one moves
    interval: 1m
    input_series:
      - {series: 'twinlog_lock_manager{instance="n1"}', values: "1x30"}
      - {series: 'twinlog_rack_seats{instance="n1", rack="a"}', values: "5x15 4x15"}
      - {series: 'twinlog_rack_seats{instance="n1", rack="b"}', values: "2x15 3x15"}
      - {series: 'twinlog_rack_seats{instance="n1"}', values: "2x30"}
    alert_rule_test:
      - alertname: TwinlogRackHoldsTooManySeats
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1, rack: a}
            exp_annotations:
              summary: The cluster stops if rack a goes down, since it holds half of the seats or more.
      - {alertname: TwinlogRackHoldsTooManySeats, eval_time: 20m, exp_alerts: []}
  - name: a disk fills, and is freed
    interval: 1m
    input_series:
      - {series: 'twinlog_disk_size_bytes{instance="n1"}', values: "100x30"}
      - {series: 'twinlog_disk_free_bytes{instance="n1"}', values: "9x15 50x15"}
    alert_rule_test:
      - alertname: TwinlogDiskNearlyFull
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations:
              summary: The disk of n1 has under a tenth free. `twinlog table list` has the tables' sizes.
      - {alertname: TwinlogDiskNearlyFull, eval_time: 20m, exp_alerts: []}
  - name: the primary dies beside its standby, and is later taken out of the scraper's settings
    interval: 1m
    input_series:
      - {series: 'up{job="east"}', values: "1x9 0x190 stale"}
      - {series: 'twinlog_ready{job="east"}', values: "1x9 stale"}
      - {series: 'twinlog_lock_manager{job="east"}', values: "1x9 stale"}
      - {series: 'twinlog_ready{job="west"}', values: "1x210"}
      - {series: 'twinlog_lock_manager{job="west"}', values: "1x210"}
    alert_rule_test:
      - {alertname: TwinlogNoLockManager, eval_time: 9m, exp_alerts: []}
      - alertname: TwinlogNoLockManager
        eval_time: 12m
        exp_alerts: &east
          - exp_labels: {severity: page, job: east}
            exp_annotations:
              summary: Transactions are refused. `twinlog status` says what the cluster waits for.
      - {alertname: TwinlogNoLockManager, eval_time: 190m, exp_alerts: *east}
      - {alertname: TwinlogNoLockManager, eval_time: 205m, exp_alerts: []}
  - name: two healthy sites, whose standby has other epochs and the backups of its own last turn
    interval: 1m
    input_series:
      - {series: 'twinlog_epoch{job="east"}', values: "3x30"}
      - {series: 'twinlog_epoch{job="west"}', values: "10000000000003x30"}
      - {series: 'twinlog_primary{job="east"}', values: "1x30"}
      - {series: 'twinlog_primary{job="west"}', values: "0x30"}
      - {series: 'twinlog_backup_age_seconds{job="east", kind="full"}', values: "300000x30"}
      - {series: 'twinlog_backup_age_seconds{job="west", kind="full"}', values: "200000x30"}
      - {series: 'twinlog_backup_age_seconds{job="west", kind="continuous"}', values: "100x30"}
    alert_rule_test:
      - {alertname: TwinlogReset, eval_time: 20m, exp_alerts: []}
      - {alertname: TwinlogBackupBehind, eval_time: 20m, exp_alerts: []}
      - alertname: TwinlogBackupOld
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: east}
            exp_annotations:
              summary: The newest backup is 3d 11h 20m 0s old.
  - name: a primary that was reset waits for its standby
    interval: 1m
    input_series:
      - {series: 'twinlog_primary_waits{job="east"}', values: "1x4 0x4"}
    alert_rule_test:
      - alertname: TwinlogPrimaryWaits
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, job: east}
            exp_annotations:
              summary: The primary serves only stale reads until it hears from the other site. `twinlog status` says how to end the wait.
      - {alertname: TwinlogPrimaryWaits, eval_time: 6m, exp_alerts: []}
  - name: read replicas in a job of their own, beside a cluster that loses its lock manager at the tenth minute
    interval: 1m
    input_series:
      - {series: 'twinlog_ready{job="replicas"}', values: "1x20"}
      - {series: 'twinlog_lock_manager{job="replicas"}', values: "0x20"}
      - {series: 'twinlog_ready{job="east"}', values: "1x20"}
      - {series: 'twinlog_lock_manager{job="east"}', values: "1x9 0x10"}
    alert_rule_test:
      - {alertname: TwinlogNoLockManager, eval_time: 9m, exp_alerts: []}
      - {alertname: TwinlogNoLockManager, eval_time: 12m, exp_alerts: *east}
