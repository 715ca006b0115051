# A change of a user that is undone while its agent is down closes nothing

**Open.** Found by a review of [the fix for `users enable`](a-disabling-is-missed-by-an-absent-agent.md).

**How it shows.** A device stays connected though its user lost a role, its row or its `enabled` for a while. That takes an undoing by anything but `users enable`, or by a credential that may not write `mqtt_kicks`. A running broker misses both changes only if they fall in a gap of its watch. The device could connect again anyway.

**Why it is open.** The row keeps no trace, and users' own programs write it. The agent could read the change log from where it stopped, but it keeps no such place. That was not tried.

**Test.** `BrokerTest.evenIfAProgramEnablesTheUserByAPlainWrite`, which is expected to fail.
