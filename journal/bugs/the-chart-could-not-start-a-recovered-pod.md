# The chart could not start a recovered pod

- **Found by** an independent test of the backups, as a lead.
- **How it showed.** By reading. A survivor must be alone in `--seats`, and the chart always listed three pods or more. The manual also ended a pod's wait with a shorter grace period, which [the kubelet ignores](https://github.com/kubernetes/kubernetes/issues/83916).
- **Fix.** The value `survivor` lists one pod. The manual sends a second SIGTERM.
- **Test.** `check_recover` in `scripts/test-chart`. Neither was tried in real Kubernetes.
