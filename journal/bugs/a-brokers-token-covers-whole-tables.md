# One broker's token reads every hash, and can displace any device

**Found by** a review of the known limits.

**How it shows.** With it, `twinlog scan mqtt_users` succeeds. A token of `write:mqtt_*`, as 0.7.0's manual gave, can also make administrators.

**Why it is open.** Brokers check passwords themselves, and any device may come to any broker. `twinlog brokers add` replaces the wider token. See [the arguments](../no-fix-arguments-agent.md).

**Test.** `BrokerCredentialTest.itCannotListTheHashesOfAllUsers`, which is expected to fail.
