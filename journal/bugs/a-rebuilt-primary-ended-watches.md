# A primary that was rebuilt before the promotion ended watches

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** The lost site came back empty, to wait for `start`. Clients took that for a restore, ended their watches for good, and brokers dropped their devices.

**Cause.** A refusal by all seats was final, whatever the other site said.

**Fix.** A client that knows another site takes an empty cluster for an outage. No refusal [by another cluster](a-revoked-watch-waited-for-the-standby.md) is final while the other site still welcomes it.

**Test.** `SiteAnswersTest`.
