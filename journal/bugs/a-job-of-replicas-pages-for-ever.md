# Read replicas in a job of their own paged for ever

- **Found by** a review of the alerts, before their release.
- **How it showed.** In a test of the rules, `TwinlogNoLockManager` fired for a job of healthy replicas.
- **Cause.** [Each rule goes by job](a-standby-silences-the-primarys-alerts.md), and no replica is ever the lock manager.
- **Fix.** A job that has had no lock manager in 15 days needs only a ready node. Any other is judged as before.
- **Cost.** The rule reads one more series over 15 days.
- **Test.** The case of read replicas in `testing/alerts-test.yml`.
