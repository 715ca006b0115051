# The alert for awaited seats could not fire for a scraper with a token of its own

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut the waiting nodes answered every scrape with 503.

**Cause.** A node reads the credentials only once there is a lock manager.

**Fix.** A node that cannot judge a token gives two metrics, `twinlog_ready` and `twinlog_awaited_seat`. `/v1/ready` already tells anyone the same.

**Test.** `RevocationTest.aNodeThatHasNotReadTheCredentialsStillTellsAScraperWhomItAwaits`.

**Cost.** None.
