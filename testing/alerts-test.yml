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
