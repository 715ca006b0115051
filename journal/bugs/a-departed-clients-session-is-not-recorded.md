# A client that left before its CONNACK began a session that no clean start ended

**How it showed.** A device asked Artemis for a lasting session, sent packets and closed before the CONNACK. It made a clean start on another broker, came back, and was given that session.

**Cause.** Such a client takes no ID, and only the owner of an ID wrote its row in `mqtt_sessions`.

**Fix.** It begins no stored session. If it resumes none, Artemis gets a CONNECT with the same ID and a session that ends with the connection.

| other option | why not |
| --- | --- |
| Record the session without owning the ID | A paused broker reads the CONNECT after the clean start, which found no row and so left no trace. The session would count as the newer |
| Record its clean start too | Read late, that would end the session that the device has begun elsewhere since, with its messages |
| Discard the session after its packets | A crash in between leaves it |
| Always deliver under a made-up ID | A sensor that never waits for its CONNACK would lose its will, and its ID in each message |

The same reading found the reverse on one broker. A clean start that was given up, and whose login was slow, wiped the session that the device's next connection had made and left.
A client that a later connection has overtaken now gets a made-up ID, even if its own is free again.

**Cost.** Subscriptions that such a client sends, none of them acknowledged, do not last. Its will is dropped if it has a delay.
Its messages of QoS 2 are still left for it to repeat. A device of MQTT 5 that is then told that it has no session gives them up, as after a link that broke before they were sent. Delivering them would double those of every device that repeats without waiting to be told.

**Tests.** `FleetRulesTest.aCleanStartEndsTheSessionOfAClientThatLeftBeforeItsConnack`, for both versions of MQTT and both orders, and `DepartedClientsTest.aCleanStartThatWasGivenUpLeavesTheDevicesLaterSession`.
