# A device stayed in a session that had ended while its agent was down

**Found by** an independent test of Aedes.

**How it showed.** A client made a clean start with the device's ID elsewhere, and left. The device stayed connected when its agent was back. At its next return its session was discarded, with messages that came after the clean start.

**Cause.** A connection that put its row back lost only to one that still had the ID.

**Fix.** It now also reads the ID's clean starts, and is closed if a later one has ended its session. The same holds after a reset or the end of a lease.

**Cost.** One read of `mqtt_sessions` for each resumed connection, and for each with a lasting session whose row is put back.

**Test.** "and closes a device that is still in it because its agent was down" in `adapters/test/stored-sessions.test.js`.
