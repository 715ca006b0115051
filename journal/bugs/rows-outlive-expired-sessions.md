# Rows of `mqtt_sessions` outlived their sessions

**How it showed.** A device of MQTT 5 stored a session for a second. Its row stayed for good, so a fleet with random client IDs would fill the disk.

**Cause.** Only a connection wrote its ID's row, and Artemis tells no plugin that a session has expired.

**Fix.** Each Artemis broker reads the table now and then, and takes its own name out of the rows for which it has no session (`SessionAudit`). It also adds the sessions that are missing, such as those that 0.5.0 stored.

| other option | why not |
| --- | --- |
| A time to live on the row | A session's time counts from its connection's end, and again from each restart of its broker. A row that goes early lets an ended session be resumed |
| Remember the IDs that were recorded | It misses those that expire or are lost while the broker is down |
| Take the ID, and write as its owner | That fails for as long as the device is connected elsewhere, and lists a device that is not there |

A device may return between the audit's look and its commit. It would find its broker listed, write nothing, and be unlisted a moment later. So such a connection always writes, and the column `writer` makes that fail the audit's commit.

**Cost.** Each broker reads up to 4,000 rows a second, for at most a fiftieth of the time. A row has one more short column.

**Tests.** `FleetRulesTest.theRowOfAnExpiredSessionGoes`, and the three cases of an audit in `BrokerTest`.
