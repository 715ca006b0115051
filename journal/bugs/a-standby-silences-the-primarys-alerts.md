# A standby silenced the primary's alerts

- **Found by** an independent test of the operator's tools.
- **How it showed.** With both sites in one Prometheus, a dead primary did not page, and `TwinlogReset` fired for ever.
- **Cause.** The rules aggregated over all jobs.
- **Fix.** Each rule goes by job. A site without metrics is known by those that it had. Only the primary's backups count.
- **Cost.** A site that is taken out of Prometheus pages for up to an hour after its last metrics.
- **Test.** The last two cases of `testing/alerts-test.yml`.
