# A client that another plugin refuses has displaced the owner

Open. A review found it, beside the other refusals that came too late.

**Cause.** Other plugins and connection routers judge a client while Artemis makes its session. By then Artemis has closed any local connection with the ID, so the ID must have been taken before.

**Attempt.** Interceptors, login modules and the limit on sessions can be asked beforehand, and now are. A session cannot be tried out without its effects on other plugins. Taking the ID after the CONNACK would let a client that Twinlog then refuses wipe the owner's session. A fix needs the registry to reserve an ID first and displace later.

**Test.** `ClusteredBrokersTest.aClientThatAnotherPluginRefusesDisplacesNobody`, expected to fail.
