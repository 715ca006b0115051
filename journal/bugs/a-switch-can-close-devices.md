# A switch of sites closed the devices of unchanged users

**Fixed**, but for [what an absent agent cannot judge](an-absent-agent-cannot-judge-a-switch.md). Found while the standby was built.

**How it showed.** An agent that restarted within 4 to 35 s of a switch closed the devices whose tickets were older than the last change of any user. So did one that was frozen through a switch.
That failed the line `agents` of `twinlog faults standby --tls`: with 12 switches and 8 restarts of agents in four minutes, 1,293 of about 12,500 admitted devices were closed without cause.

**Cause.** The new site's change log has none of the old site's changes. So it cannot say what a user lost after a ticket's version, and the agent closed all that it could not vouch for.

**Fix.** The store gives a user's row a new [stamp](../row-stamps.md) at each change, and logins and tickets keep the last one that they have vouched for. Where the log cannot tell, a device stays if its user's row still has that stamp.

**Cost.** Nine bytes in each user's row, eight in each login and each ticket, and at times a second `rights` event for a device whose user has changed. An existing table needs `brokers init` once, unless a broker has the right `admin`.

**Tests.** `SiteSwitchTest`, `RowStampsTest` and `LoginsTest.aStampThatWasReadAheadOfTheNewsIsNotVouchedFor`. The fault run then passed on five nodes at 2,000 a second, with 13 restarts of agents and 11,500 admitted devices.
