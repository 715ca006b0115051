# The wrong alert fired for unconfirmed credentials, and none for a crowded rack

- **How it showed.** After a restore, `TwinlogNoLockManager` fired although there was one. Five of nine seats in one rack raised nothing.
- **Cause.** A node that cannot judge the scraper's token leaves `twinlog_lock_manager` out. `twinlog_may_lose_rack` is also 0 when no racks are named, so no rule could use it.
- **Fix.** Two metrics, `credentials_unconfirmed`, which needs no token, and `rack_seats`, each with a rule. The old rule keeps quiet while such a node says that it is ready.
- **Cost.** None.
- **Test.** The last two tests of `testing/alerts-test.yml`
