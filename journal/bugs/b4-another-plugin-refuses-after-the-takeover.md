# A client that another plugin or a router refused had displaced the owner

**Found by** a review, beside the other refusals that came too late.

**Cause.** Other plugins and connection routers judge a client while Artemis makes its session. By then Artemis has closed any local connection with the ID, so the ID had to be taken before.

**Fix.** `Vetting` asks the router first, and keeps Artemis from asking it again, since a router that takes turns would answer differently. If the broker has other session plugins, it then makes a trial session and closes it.
Taking the ID after the CONNACK was rejected: a client that Twinlog then refuses would have wiped the owner's session.

**Cost.** Other plugins see one more session for each CONNECT. A broker without them makes none.
A plugin that refuses [only the second time](a-client-that-fails-after-taking-its-id-has-displaced.md) closes the owner as it would in Artemis alone.

**Tests.** `ClusteredBrokersTest.aClientThatAnotherPluginRefusesDisplacesNobody` and `aClientThatARouterSendsAwayDisplacesNobody`. A redirect to another broker has no test.
