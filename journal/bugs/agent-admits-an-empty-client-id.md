# The agent admitted an empty client ID

**How it showed.** `admit` with `"client":""` succeeded. In MQTT that ID asks the broker to make one up, so behind an adapter that passed it on, all such devices would displace each other.

**Cause.** Artemis and Aedes make up an ID first, so nothing checked it.

**Fix.** `Connection.checked` refuses it as `bad_id`. It costs nothing.

**Test.** `AgentTest.anEmptyClientIdIsRefused`
