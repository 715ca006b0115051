# The status hid that writes had stopped

- **Found by** an independent test of the operator's tools.
- **How it showed.** With both followers' disks full, the lock manager said only that no more nodes may go down. A standby's page looked like the primary's. Beside it, `top` printed `3.0` rows.
- **Cause.** `waitingFor` spoke only of readiness, and the page left `site` out.
- **Fix.** `waitingFor` says why nothing can commit on disk, or why a primary serves only stale reads. The node stays ready, or a balancer would also end its reads and memory writes. The page shows both and the site's role, and `TwinlogPrimaryWaits` pages.
- **Cost.** None.
- **Test.** `StoppedWritesTest`, `StatusPageTest`, `testing/alerts-test.yml`, `ActivityTest`.
