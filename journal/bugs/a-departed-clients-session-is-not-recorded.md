# The session of a client that left before its CONNACK is not recorded

This is open. A device asks Artemis for a lasting session, sends packets and closes before the CONNACK. If that broker had no session for it, a later clean start elsewhere does not end the new one.

**Cause.** Such a client takes no ID, and only the owner of an ID writes its row in `mqtt_sessions`.

**Options.** Discarding the session would tell the device on its return that it has none, so it would not repeat the messages of QoS 2 that the plugin left for it to repeat.
Recording it needs a write that adds one broker to the row, and owners that no longer put the whole row. Neither was built.

**Test.** `FleetRulesTest.aCleanStartEndsTheSessionOfAClientThatLeftBeforeItsConnack`, which is expected to fail.
